# The edge and its bytes, line by line
