//! A running replica.
