# 733: Overloaded writers got unequal shares

**Found by** an independent tester (a model), on all promises.

**How it showed.** Three services flooded one replica with links of 16 Mbit/s, two with values of 200 kB and one with 40 kB. One got up to twice another's bytes.

| cause | fix |
|---|---|
| Each queued append had its virtual finish time from the start, so a writer paid for those that expired. | Only a writer's first append has one. |
| A writer left the lower class whenever its queue there was empty. With large values that queue is one append, so such a writer kept passing the others. | It stays while other floods queue there and it has over 256 KiB under way. |

The largest share over the smallest, in the tester's script, on a busy host:

| build | runs |
|---|---|
| Before | 1.99, 1.48 |
| The first fix alone | 1.94, 1.31. Three identical floods went from 1.41 to 1.03 and 1.03. |
| Both | 1.46, 1.19, 1.06 with links that turn thin after the start, and 1.08, 1.10 with links that are thin from the start |

In the run of 1.46, half as much was committed, and a light writer waited 13 s. It waited 7 s in the run of 1.19. The tester saw such waits before the fix
too, and they look like 505. They were not traced.

**Cost.** With links that are thin from the start, the light writer's median was 150 ms in two runs, against 60 ms in one run before. Its worst wait was no longer.

**Tests.** `a_writer_does_not_pay_for_appends_that_expired_in_the_queue`, `a_flood_whose_queue_has_just_emptied_does_not_pass_another_flood`.
