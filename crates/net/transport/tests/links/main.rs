//! Real transports on loopback, through a relay that makes the weather.

mod harness;
mod late;
mod live;
mod messenger;
mod relay;
mod sealed;
mod streams;
mod trust;
mod tunnels;
mod unlisted;
