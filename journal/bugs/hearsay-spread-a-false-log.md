# A misled lagger could mislead every replica

**How it showed.** In attacks on [the hearsay](chain-of-laggers.md), before it was released. A current replica, fed by hand, took a lagger's word that some third replica was far ahead. It noted that one's batches as applied, would have
proposed them, and passed the word on. If a majority does that, it decides a slot that names batches which nobody has, or leaves an append on too few disks.

**Cause.** A lagger is the easiest replica to mislead, by a copy's disk or a member whose removal it has missed. A status comes with a checksum and a handshake, and hearsay came with neither.

**Fix.** The hearsay was taken out again. A replica believes only peers whose logs it has compared, and no message can tell it otherwise. So the tests that showed this went with the message.

**Cost.** [Stars and chains of laggers stall](chain-of-laggers.md) again, until a copy ends. That loses nothing, and this could.

**What failed.** Two rounds of rules narrowed it, and an attack broke each.

- The cut had to cover what the receiver had applied, and name no later run of a voter that it heard. A replica that had applied nothing since a copy still believed the copy's log.
- Word that had passed through others counted only from a peer that had applied every removal. That peer's next status made an old forged word good, also by overtaking it.

**Attacked,** after it was taken out. By reading and searching, no message, field, function or page of the hearsay is left. What stays is the laggers' [passing on of questions and votes](chain-of-laggers.md), which gives a peer nothing that it would not
have believed from that lagger before. But a misled lagger [can still mislead all](lagger-carries-forgeries.md), by batches and votes alone. By reading, that was so at `9ee8435` too.

At `d4c6884` we swept 80 long seeds as chains, from 95006500, and 80 as stars, from 95016500. None lost data or gave a wrong answer. Two chains failed, and were not traced: 95006524 was stuck while its laggers copied, and 95006560 used up the simulator's budget of work.
So did the star 93006694, whose last 13 s we read. It is [the open stall](chain-of-laggers.md), and no storm of questions: its lagging centre sent fewer than it got. No seed was compared with `9ee8435`.
