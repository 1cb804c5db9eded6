# Suspected by reading, and not shown (open)

## Seen once, and not traced

- One of about 570 long seeds had a catch-up unfinished after 30 s.
- In the simulator, appends went unanswered while the end of a chain kept jumping to round trips of 6 s.
