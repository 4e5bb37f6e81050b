# The tail
