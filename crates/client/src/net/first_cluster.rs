//! Which cluster an empty follower copies. After a restore, some of its sources may still serve the old one, and the
//! follower keeps its choice for good. So it waits until most of its sources name one cluster, and one of those serves.

/// The sources' answers so far. `C` is a connection.
pub struct FirstCluster<C> {
    /// The cluster that each source named last, or 0.
    named: Vec<u64>,
    /// The connections of the sources that serve. They are kept, so that the nearest need not be dialled again.
    held: Vec<Option<C>>,
}

impl<C> FirstCluster<C> {
    pub fn new(sources: usize) -> Self {
        Self { named: vec![0; sources], held: (0..sources).map(|_| None).collect() }
    }

    /// Notes what a source has named, and its connection if it serves. Returns the cluster, once there is one.
    pub fn hear(&mut self, source: usize, cluster: u64, serving: Option<C>) -> Option<u64> {
        (self.named[source], self.held[source]) = (cluster, serving);
        let is_of_most = |cluster: &u64| 2 * self.count(*cluster) > self.named.len();
        let served = self.named.iter().zip(&self.held).filter(|(_, held)| held.is_some());
        served.map(|(cluster, _)| *cluster).find(is_of_most)
    }

    fn count(&self, cluster: u64) -> usize {
        self.named.iter().filter(|named| **named == cluster).count()
    }

    pub fn held(&mut self, source: usize) -> Option<&mut C> {
        self.held[source].as_mut()
    }

    pub fn handle_disconnected(&mut self, source: usize) {
        self.held[source] = None;
    }

    /// For people: why this source is not used yet.
    pub fn reason(&self, source: usize) -> String {
        match (self.named[source], &self.held[source]) {
            (cluster, Some(_)) => format!(
                "it serves cluster {cluster:016x}, but an empty follower waits until most of its sources name one \
                 cluster: start the others, or give --cluster-id"
            ),
            _ => "it is not serving, and an empty follower takes its cluster from a source that is".into(),
        }
    }

    pub fn into_connections(self) -> impl Iterator<Item = (usize, C)> {
        self.held.into_iter().enumerate().filter_map(|(source, held)| Some((source, held?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is chosen among so many sources, once the first have named these clusters and said whether they serve.
    fn choice(sources: usize, answers: &[(u64, bool)]) -> Option<u64> {
        let mut first = FirstCluster::new(sources);
        (0..)
            .zip(answers)
            .find_map(|(source, (cluster, serves))| first.hear(source, *cluster, serves.then_some(())))
    }

    #[test]
    fn it_takes_more_than_half_of_the_sources_of_which_one_must_serve() {
        assert_eq!(choice(1, &[(7, true)]), Some(7));
        assert_eq!(choice(2, &[(7, true)]), None);
        assert_eq!(choice(2, &[(7, true), (8, true)]), None);
        assert_eq!(choice(2, &[(7, true), (7, false)]), Some(7));
        assert_eq!(choice(3, &[(7, true), (8, true), (8, true)]), Some(8));
        assert_eq!(choice(3, &[(7, false), (7, false), (8, true)]), None);
        assert_eq!(choice(3, &[(0, false), (0, false), (8, true)]), None);
    }
}
