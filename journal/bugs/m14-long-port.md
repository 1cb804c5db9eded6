# M14: A member's port with leading zeros hung a replica

**How it showed.** After a member was added whose port had 100,000 leading zeros, a replica answered no append.

**Cause.** The host's length was bounded, but the port only had to parse. The list of members must fit in one message.

**Fix.** A port has at most five characters, so every field of a member is bounded.

**Test.** `each_mistake_is_named`.

**Cost.** None.

**Attacked.** By reading only: a member's name, both hosts and both ports are bounded by the same check, and so is the number of members. Nothing broke.
