"""The check of the object store."""
