# The two ends, tried again
