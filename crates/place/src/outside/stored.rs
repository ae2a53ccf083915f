//! The form in which a binding is stored and sent.
//!
//! Its released struct has no list of options, so what format 15 adds is in a last variant of its kind.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::{Binding, Kind, Manners};

#[derive(Serialize, Deserialize)]
#[serde(rename = "Binding")]
pub struct StoredBinding {
    kind: StoredKind,
    url: String,
    headers: Vec<(String, String)>,
    is_idempotent: bool,
    ca: Option<String>,
    timeout: Duration,
    connections: u32,
}

#[derive(Serialize, Deserialize)]
#[serde(rename = "Kind")]
enum StoredKind {
    Http,
    Postgres,
    HttpWith(Manners),
}

impl From<Binding> for StoredBinding {
    fn from(binding: Binding) -> StoredBinding {
        let Binding { kind, url, headers, is_idempotent, ca, timeout, connections, manners } =
            binding;
        let kind = match kind {
            Kind::Http if manners == Manners::default() => StoredKind::Http,
            Kind::Http => StoredKind::HttpWith(manners),
            Kind::Postgres => StoredKind::Postgres,
        };
        StoredBinding { kind, url, headers, is_idempotent, ca, timeout, connections }
    }
}

impl From<StoredBinding> for Binding {
    fn from(stored: StoredBinding) -> Binding {
        let StoredBinding { kind, url, headers, is_idempotent, ca, timeout, connections } = stored;
        let (kind, manners) = match kind {
            StoredKind::Http => (Kind::Http, Manners::default()),
            StoredKind::HttpWith(manners) => (Kind::Http, manners),
            StoredKind::Postgres => (Kind::Postgres, Manners::default()),
        };
        Binding { kind, url, headers, is_idempotent, ca, timeout, connections, manners }
    }
}
