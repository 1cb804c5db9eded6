# 830. A cut that names a lane twice

**Found** by a developer (a model), while checking that no peer's bytes could set off a new
[assertion](../agreement-asserts.md). It was never seen in a run.

**How it would show.** A cut is a list with one prefix for each member, in the members' order. The decoder took any
list. If a decided cut named one lane twice, `Lanes::between` collected that lane's batches twice, and the slot handed
their commands to the store twice. Request IDs would have hidden that for appends. A correct replica never sends such a
cut, so it takes a faulty peer with a valid certificate.

**Fix.** `Cut` decodes only if its members are in strictly rising order. That covers messages, batches, WAL records and
the checkpoints that a catch-up brings. Every release has built cuts through `Cut::extend`, which keeps that order, so
stored data decodes as before.

**Test.** `a_cut_decodes_only_if_it_names_each_member_once_and_in_order`.
