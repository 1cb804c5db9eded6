//! How many subscriptions a node serves, and whose.

use quorumline_api::Error;
use quorumline_port::limits::SUBSCRIPTIONS_MAX;
use quorumline_port::{Owner, Pool, Portion};

use crate::subscriptions::limits::{OWNER_SUBSCRIPTIONS_MAX, RESERVED_SERVICES_MAX, RESERVED_SUBSCRIPTIONS};

pub struct Places {
    common: Pool,
    for_services: Pool,
    for_root: Pool,
}

impl Places {
    pub fn new() -> Self {
        let reserve =
            |services| Pool::with_fixed_share(services * RESERVED_SUBSCRIPTIONS, RESERVED_SUBSCRIPTIONS);
        Self {
            common: Pool::with_fixed_share(SUBSCRIPTIONS_MAX, OWNER_SUBSCRIPTIONS_MAX),
            for_services: reserve(RESERVED_SERVICES_MAX),
            for_root: reserve(1),
        }
    }

    /// Fails with `BUSY`.
    pub fn take(&self, owner: &Owner) -> Result<Portion, Error> {
        let has_few =
            || self.common.held_by(owner) + self.for_services.held_by(owner) < RESERVED_SUBSCRIPTIONS;
        self.common.take(owner, 1).or_else(|busy| match owner {
            Owner::Service(name) if name.is_root() => self.for_root.take(owner, 1),
            Owner::Service(_) if has_few() => self.for_services.take(owner, 1),
            _ => Err(busy),
        })
    }
}

#[cfg(test)]
mod tests {
    use quorumline_state::ServiceName;

    use super::*;

    fn take_all(places: &Places, name: &str) -> Vec<Portion> {
        let owner = Owner::Service(ServiceName::parse(name.as_bytes()).unwrap());
        Vec::from_iter(std::iter::from_fn(|| places.take(&owner).ok()))
    }

    #[test]
    fn a_second_service_gets_all_that_the_first_has_left_and_others_still_get_some() {
        let places = Places::new();
        let held = ["first", "second", "first", "third"].map(|name| take_all(&places, name));
        assert_eq!(held.each_ref().map(Vec::len), [26_214, 32_768 - 26_214, 0, 64]);
        assert!(places.take(&Owner::Connection(1)).is_err(), "anyone can open another connection");
        let crowd = Vec::from_iter((0..200).flat_map(|number| take_all(&places, &format!("s{number}"))));
        assert_eq!((crowd.len(), take_all(&places, "root").len()), (127 * 64, 64));
    }

    #[test]
    fn a_full_node_takes_64_subscriptions_of_a_service_that_has_none() {
        let places = Places::new();
        let held = ["first", "second", "third"].map(|name| take_all(&places, name));
        let total: usize = held.iter().map(Vec::len).sum();
        assert_eq!(total, 32_768 + 64);
    }
}
