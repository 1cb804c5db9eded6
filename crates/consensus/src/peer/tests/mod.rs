//! Silence, round trips and rankings, to the millisecond. They decide no answer, so no other test is so exact.

mod link;
mod ranking;
mod table;
