//! What a replica's process and a follower's both ask of the operating system.
//!
//! | module | holds |
//! |---|---|
//! | [`clock`] | the clock by which staleness is measured |
//! | [`process`] | threads, signals, listening sockets and the limit on open files |
//! | [`memory`] | how much memory is free, and what must give way |
//! | [`space`], [`disk_calls`], [`decay`] | how full a disk is, whether it has hung, and whether a file has decayed |

pub mod clock;
pub mod decay;
pub mod disk_calls;
pub mod limits;
pub mod memory;
pub mod process;
pub mod space;
