# Review of functions, casts and sorts
