//! Programs, and launches of them.

use std::collections::BTreeMap;
use std::fmt;

use serde::de::{Error, IgnoredAny, MapAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;
use waypoint_place::Labels;

use super::{Code, Json, LauncherTag, Problem, Tracing, check_name, check_size, parse_object};

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Upload {
    /// Compiled modules in base64, each after those that it depends on.
    #[schema(min_items = 1)]
    pub modules: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SourceFiles {
    /// The name of the file that has `main`, such as `audit.py`.
    pub main: String,
    /// The source of that file, and of those that it imports, by name.
    pub files: BTreeMap<String, String>,
    /// What else is in the program's directory.
    #[serde(default)]
    pub beside: SourceDirectory,
    /// The directories in which imports are looked for after the program's own.
    #[serde(default)]
    pub import_paths: Vec<SourceDirectory>,
    // With this, a module in a directory that the program adds to `sys.path` is not missed
    // (journal/bugs/C8b-python-misses-the-search-path.md). The gain was not measured, and such a program
    // is built once more. No reason for its being off is recorded. Give it from any client that can
    // answer, as the Python client does.
    /// By `DIRECTORY/MODULE`: whether a directory that the program adds to `sys.path`, and that is not
    /// searched anyway, has that module. If this is given, the node asks for the answers that it lacks.
    #[serde(default)]
    pub searches: Option<BTreeMap<String, bool>>,
    /// The operator's top levels may use this fuel and memory, if that is more than the default.
    #[serde(default)]
    pub limits: Limits,
}

#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, default)]
pub struct SourceDirectory {
    /// The contents of files in Base64, by path.
    pub contents: BTreeMap<String, String>,
    /// The paths that exist, but whose contents are not sent. A directory's path ends with a slash.
    pub unsent: Vec<String>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum Compiled {
    Uploaded(Uploaded),
    Incomplete {
        /// The unsent paths that the build needs: a list for `beside`, and one for each import path.
        wanted: Vec<Vec<String>>,
        /// The keys that the build needs in `searches`.
        searches: Vec<String>,
    },
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Uploaded {
    /// Its hash, in hexadecimal.
    pub program: String,
    pub has_main: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Launch {
    #[schema(min_length = 1, max_length = 256)]
    #[serde(deserialize_with = "super::names::text_or_integer")]
    pub id: String,
    #[serde(deserialize_with = "super::names::text_or_integer")]
    pub place: String,
    /// The arguments of `main`.
    #[serde(default = "no_arguments")]
    #[schema(value_type = Vec<Json>)]
    pub args: Json,
    /// For finding the launch: at most 16. A key has 1 to 64 bytes and no `=`, and a value has up to 256 bytes.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty", deserialize_with = "few_labels")]
    pub labels: BTreeMap<String, String>,
}

/// Keeps no more labels than a launch may have, since a map takes ten times the memory of its text.
fn few_labels<'de, D: Deserializer<'de>>(text: D) -> Result<BTreeMap<String, String>, D::Error> {
    struct FewLabels;

    impl<'de> Visitor<'de> for FewLabels {
        type Value = BTreeMap<String, String>;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("a map")
        }

        fn visit_map<A: MapAccess<'de>>(self, mut pairs: A) -> Result<Self::Value, A::Error> {
            let mut labels = BTreeMap::new();
            while let Some((key, value)) = pairs.next_entry()? {
                labels.insert(key, value);
                if Labels::check_count(labels.len()).is_err() {
                    let mut count = labels.len();
                    while pairs.next_entry::<IgnoredAny, IgnoredAny>()?.is_some() {
                        count += 1;
                    }
                    Labels::check_count(count).map_err(A::Error::custom)?;
                }
            }
            Ok(labels)
        }
    }

    text.deserialize_map(FewLabels)
}

/// The budget of each agent of a launch. What is left out has its default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Limits {
    pub fuel: Option<u64>,
    pub memory_bytes: Option<u64>,
    pub children: Option<u64>,
    pub mailbox: Option<u64>,
}

// `L` is a `Launch`, or a reference to one for a sender that must keep them.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Launches<L = Launch> {
    /// What an upload gave.
    #[schema(pattern = "^[0-9a-fA-F]{64}(-[0-9]*)?$")]
    pub program: String,
    #[serde(default)]
    pub limits: Limits,
    // Tracing shows each hop, refusal and wait, a gain that was not measured. It is off because
    // each step then sends a letter: on the cheapest hop, a node took 188,433 instructions instead
    // of 84,243 (journal/decisions/62-paths-and-memory-reports.md). Turn it on to follow a few launches, and
    // not for a night.
    #[serde(default, skip_serializing_if = "Tracing::is_off")]
    pub trace: Tracing,
    #[serde(default)]
    pub on_failure: super::OnFailure,
    /// Who sends them. Without it, readers of results do not wait for the sender's other launches.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub launcher: Option<LauncherTag>,
    pub launches: Vec<L>,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct BatchName {
    pub name: String,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Homes {
    /// The first places of the batch's launches so far. It is `null` if they are not recorded, and may be any.
    pub homes: Option<Vec<String>>,
    /// It rises whenever a place is declared lost. A reader that sees it rise must read every home again.
    pub era: u64,
}

/// How long a reader that follows a batch waits before it asks for new homes. A long list is asked for less often.
pub fn pause_between_lists_of_homes(known: usize) -> std::time::Duration {
    std::time::Duration::from_micros(if known == 0 { 50_000 } else { 200_000 + 50 * known as u64 })
}

/// Without an error, the launch is durable.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Verdict {
    /// Its position in the request, from 0.
    pub index: usize,
    pub id: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
    /// With an error, the launch's first place if it is that place which is busy or unavailable.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub held_up_by: Option<String>,
}

/// Well within what an agent's `json` can read, so arguments can still be put inside other values.
const ARGUMENTS_NESTING_MAX: usize = 200;

impl Launch {
    pub fn parse(line: &[u8]) -> Result<Launch, Problem> {
        let launch: Launch = parse_object(line)?;
        launch.check().map(|()| launch)
    }

    /// Everything but whether its place exists.
    pub fn check(&self) -> Result<(), Problem> {
        check_name("a launch's id", &self.id)?;
        if !self.args.text().starts_with('[') {
            return Err(Problem::new(Code::Invalid, "`args` must be an array"));
        }
        self.args.check_nesting(ARGUMENTS_NESTING_MAX)?;
        self.stored_labels()?;
        check_size("`args`", self.args.text().len())
    }

    pub fn stored_labels(&self) -> Result<Labels, Problem> {
        Labels::new(&self.labels).map_err(|message| Problem::new(Code::Invalid, message))
    }
}

fn no_arguments() -> Json {
    Json::parse("[]").expect("an empty array is JSON")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn labels_are_limited_while_they_are_parsed() {
        let parse = |count: usize| {
            let labels = Vec::from_iter((0..count).map(|it| format!(r#""{it}":"""#))).join(",");
            serde_json::from_str::<Launch>(&format!(
                r#"{{"id":1,"place":1,"labels":{{{labels}}}}}"#
            ))
        };
        assert_eq!(parse(16).unwrap().labels.len(), 16);
        assert!(parse(1000).unwrap_err().to_string().contains("16 labels at most, not 1000"));
    }
}
