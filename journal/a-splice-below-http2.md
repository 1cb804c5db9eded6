# A splice below HTTP/2, and why a client and the door stay dear

**The problem.** In `weather-50k` the lab's clients took 95 µs an append, three times what a replica does. The target was 40.
