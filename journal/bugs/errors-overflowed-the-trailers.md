# A large error lost its code

With 400 failed conditions, a plain gRPC caller got `RESOURCE_EXHAUSTED`, which is our code for `BUSY`, and so would retry for ever. The status travels in trailers, and its library accepted only 8 KiB of them.
Our own clients never saw it, since `Pipeline` carries errors in messages. A message that quotes a long key could overflow too: it travels three times, at up to 5.7 times its size.

Raising the limit is up to the caller. Moving the failure into the response would make old callers take it for success. Dropping `current` from every status would break those with few conditions.
So the one conversion to a status cuts the middle out of a message over 1,200 bytes, and keeps as much of `current` as fits in 7,500 bytes. It keeps a prefix, so that indexes still match the request's, and `current_omitted` says what is missing.
The condition that failed may be among those; `Pipeline` and HTTP give them all.
