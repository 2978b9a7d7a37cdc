"""What stands in for the cloud, and what judges the product."""
