# CRIU's tests
