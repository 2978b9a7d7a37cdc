# An engine's file that a slow node dated had less grace

**Fixed.** Its grace runs from the latest of the store's date, the engine's load, and cleanup's first sight of it. See [the bug's file](../bugs/D33-engines-uploads-go-early.md).
