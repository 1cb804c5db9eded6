//! What agreement and the shipped strategy must do together. Unless a test says otherwise, it allows less time
//! than agreement's backstop needs, so it is the strategy that has to act.

mod catch_up;
mod cluster;
mod members;
mod proposing;
mod revocations;
mod skipped;
mod space;
