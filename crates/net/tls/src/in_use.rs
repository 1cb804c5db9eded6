//! The certificates that a process depends on, for its status, its metrics and its log.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant, UNIX_EPOCH};

use parking_lot::Mutex;
use prometheus_client::metrics::{family::Family, gauge::Gauge};
use prometheus_client::registry::Registry;
use quorumline_api::CertificateView;
use quorumline_transport::{Description, unix_time};
use tracing::warn;

const WARNING_SPACING: Duration = Duration::from_secs(3600);

/// By role, as `CertificateView` lists those. Clones share the table.
#[derive(Clone, Default)]
pub struct InUse(Arc<Mutex<BTreeMap<&'static str, Row>>>);

#[derive(Default)]
struct Row {
    certificate: Option<Description>,
    warned: Option<(&'static str, Instant)>,
}

impl InUse {
    /// Call it regularly, since it is also what logs a certificate that is due.
    pub fn note(&self, role: &'static str, certificate: Option<Description>) {
        let mut rows = self.0.lock();
        let row = rows.entry(role).or_default();
        if let Some((it, trouble)) = certificate.as_ref().and_then(|it| Some((it, it.trouble(unix_time())?)))
            && row.warned.is_none_or(|(of, at)| of != trouble || at.elapsed() >= WARNING_SPACING)
        {
            row.warned = Some((trouble, Instant::now()));
            let (holder, from, until) = (it.holder(), date(it.not_before), date(it.not_after));
            warn!(holder, from, until, "the {role} certificate {trouble}: see docs/security.md");
        }
        row.certificate = certificate;
    }

    /// Holders are addresses and services' names, which only a caller with a certificate may see.
    pub fn views(&self, shows_holders: bool) -> Vec<CertificateView> {
        let now = unix_time();
        let view = |(role, row): (&&str, &Row)| {
            row.certificate.as_ref().map(|it| CertificateView {
                role: (*role).into(),
                holder: if shows_holders { it.holder() } else { String::new() },
                fingerprint: it.fingerprint.clone(),
                not_before: it.not_before,
                not_after: it.not_after,
                trouble: it.trouble(now).unwrap_or_default().into(),
            })
        };
        self.0.lock().iter().filter_map(view).collect()
    }

    pub fn register(&self, registry: &mut Registry) {
        let [left, lifetime] = [(); 2].map(|()| Family::<[(&str, String); 1], Gauge>::default());
        for CertificateView { role, not_before, not_after, .. } in self.views(false) {
            let labels = [("role", role)];
            left.get_or_create(&labels).set(not_after - unix_time());
            lifetime.get_or_create(&labels).set(not_after - not_before);
        }
        registry.register(
            "certificate_left_seconds",
            "Until the certificate expires, by this host's clock",
            left,
        );
        registry.register(
            "certificate_lifetime_seconds",
            "From the certificate's first date to its last",
            lifetime,
        );
    }
}

/// Seconds since 1970, as RFC 3339 writes them.
pub fn date(seconds: i64) -> String {
    const END_OF_9999: i64 = 253_402_300_799;
    humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(seconds.clamp(0, END_OF_9999) as u64))
        .to_string()
}
