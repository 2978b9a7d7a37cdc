"""The check of the lake."""
