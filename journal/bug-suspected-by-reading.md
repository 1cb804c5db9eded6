# Suspected by reading, and not shown (open)

These were noticed while the fixes were being attacked. None has a test.

- Seed 61238344 failed at `fb9d546`, by reading because the simulator makes an empty store on a disk without room for one. It passes later, which proves nothing.
