"""Black-box checks of the promises in PROMISES.md, by public interfaces alone."""
