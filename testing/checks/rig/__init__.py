"""Processes, disks and links on one machine, and the faults that hit them."""
