//! `manifest.json`, which lists a backup's files, and has a checksum of its own.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Manifest {
    /// The cluster's format. ca691e6b wrote its own here, so the map has the last word.
    #[serde(rename = "protocol")]
    pub format: u8,
    /// The id of the cluster that it was taken from.
    pub cluster: String,
    /// When the backup began, in RFC 3339. It holds all that was acknowledged by then.
    pub began_at: String,
    pub files: BTreeMap<String, Listed>,
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Listed {
    pub bytes: u64,
    /// The BLAKE3 hash of each piece.
    pub pieces: Vec<String>,
    /// For a place, the programs that it needs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub programs: Vec<String>,
}

const BEFORE_BODY: &str = "\"backup\": ";
const AFTER_BODY: &str = "}\n";

fn wrap(body: &str) -> String {
    let checksum = blake3::hash(body.as_bytes());
    format!("{{\"checksum\": \"{checksum}\", {BEFORE_BODY}{body}{AFTER_BODY}")
}

impl Manifest {
    pub fn encode(&self) -> String {
        wrap(&serde_json::to_string_pretty(self).expect("a manifest is plain data"))
    }

    /// Fails if any byte differs from what `encode` gave.
    pub fn decode(bytes: &[u8]) -> Result<Manifest, String> {
        let text = String::from_utf8_lossy(bytes);
        let body = text.split_once(BEFORE_BODY).and_then(|(_, it)| it.strip_suffix(AFTER_BODY));
        let body = body.filter(|body| wrap(body) == text).ok_or("its checksum is wrong")?;
        let manifest: Manifest = serde_json::from_str(body).map_err(|it| it.to_string())?;
        match manifest.files.keys().find(|name| !super::is_plain(name)) {
            Some(name) => Err(format!("it lists {name:?}, which is no file of a backup")),
            None => Ok(manifest),
        }
    }
}
