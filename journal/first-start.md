# The first start of a new build
