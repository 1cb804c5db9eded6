# Suspected by reading, and not shown (open)

**Five hostile sources with certificates could together take a follower to 1 GiB.** The [bound on a stream's pieces](bug-stream-pins-buffers.md) is for each source, and by estimate leaves 200 MiB to one that has
a certificate. Nobody has played five at once, or shown that a follower would read streams from all of them at the same time. The advice is to give a follower two or three. One count of pieces for all sources would end the doubt.
