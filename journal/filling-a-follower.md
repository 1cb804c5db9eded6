# Filling a follower
