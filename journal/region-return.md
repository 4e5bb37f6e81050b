# When is a region back?
