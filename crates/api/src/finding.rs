//! Finding launches, and where their agents have been.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use waypoint_place::{Labels, Progression};

use super::{Code, Problem, check_name};

/// Of the batches, and of the labels, in one search.
const TERMS_MAX: usize = 64;

/// Which launches to list. A launch must pass every test.
#[derive(Clone, Debug, Default, PartialEq, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Search {
    /// Only in batches that match one of these. `*` stands for any text, and `?` for one character.
    #[param(required = false)]
    pub batch: Vec<String>,
    #[param(min_length = 1, max_length = 256)]
    pub id: Option<String>,
    /// Each is `KEY=VALUE`.
    #[param(required = false)]
    pub label: Vec<String>,
    /// Only with one of these.
    #[param(required = false)]
    pub status: Vec<Progression>,
    #[param(inline)]
    pub waiting: Option<Awaited>,
    /// Only those that started then or later, in seconds since 1970.
    #[param(minimum = 0)]
    pub since: Option<f64>,
    /// End after so many.
    pub limit: Option<u64>,
}

/// What `main` waits for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Awaited {
    /// It is in `receive()`, and its mailbox is empty.
    Message,
}

/// Its times are in seconds since 1970. Either may be null for a launch of an earlier release.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ListedLaunch {
    pub batch: String,
    pub id: String,
    pub status: Progression,
    pub labels: BTreeMap<String, String>,
    /// Its first place.
    pub place: String,
    /// When that place accepted it.
    pub started_at: Option<f64>,
    /// Null while it runs or is held.
    pub ended_at: Option<f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
pub enum ListLine {
    Launch(ListedLaunch),
    /// The last line of a list that is not whole.
    Gap {
        error: Problem,
        /// The places whose launches may be missing.
        unreachable: Vec<String>,
    },
}

/// Where one agent of a launch has been.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct History {
    #[serde(flatten)]
    pub launch: ListedLaunch,
    /// `main`, or eight hex digits. It has sixteen if another agent has the same eight.
    pub agent: String,
    /// The first, and the last 127.
    pub visits: Vec<Visit>,
    /// How many more were between the first two.
    pub visits_left_out: u64,
    /// False if it may have made visits that nothing records: it began under an earlier release, or was lost with a place.
    pub complete: bool,
    /// The places that did not answer, if the agent may be at one of them.
    pub unreachable: Vec<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
}

/// All but `place` are null for a visit under an earlier release.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Visit {
    pub place: String,
    /// In seconds since 1970, to the millisecond.
    pub arrived_at: Option<f64>,
    /// Of the program's own call of `go` or `travel` that led there. Null for the first visit.
    pub file: Option<String>,
    pub line: Option<u32>,
}

impl Search {
    /// Reads the pairs of a query, in which a name may be repeated.
    pub fn from_query(pairs: Vec<(String, String)>) -> Result<Search, Problem> {
        let mut search = Search::default();
        for (name, value) in pairs {
            let bad = || {
                invalid(format!(
                    "`{name:.40}` cannot be {:?}",
                    value.chars().take(80).collect::<String>()
                ))
            };
            let is_repeated = match &*name {
                "id" => search.id.replace(value).is_some(),
                "waiting" => search.waiting.replace(word(&value).ok_or_else(bad)?).is_some(),
                "since" => search.since.replace(value.parse().map_err(|_| bad())?).is_some(),
                "limit" => search.limit.replace(value.parse().map_err(|_| bad())?).is_some(),
                "status" => {
                    let statuses = value.split(',').map(word).collect::<Option<Vec<Progression>>>();
                    search.status.extend(statuses.ok_or_else(bad)?);
                    false
                }
                "batch" | "label" => {
                    let list = if name == "batch" { &mut search.batch } else { &mut search.label };
                    list.push(value);
                    false
                }
                _ => return Err(invalid(format!("there is no parameter `{name:.40}`"))),
            };
            if is_repeated {
                return Err(invalid(format!("`{name}` may be given only once")));
            }
        }
        search.check().map(|()| search)
    }

    pub fn to_query(&self) -> Vec<(&'static str, String)> {
        let Search { batch, id, label, status, waiting, since, limit } = self.clone();
        let mut pairs = Vec::from_iter(batch.into_iter().map(|it| ("batch", it)));
        pairs.extend(id.map(|it| ("id", it)));
        pairs.extend(label.into_iter().map(|it| ("label", it)));
        pairs.extend(status.into_iter().map(|it| ("status", spell(it))));
        pairs.extend(waiting.map(|it| ("waiting", spell(it))));
        pairs.extend(since.map(|it| ("since", it.to_string())));
        pairs.extend(limit.map(|it| ("limit", it.to_string())));
        pairs
    }

    pub fn check(&self) -> Result<(), Problem> {
        if [self.batch.len(), self.label.len(), self.status.len()].iter().any(|it| *it > TERMS_MAX)
        {
            return Err(invalid(format!(
                "a search may name {TERMS_MAX} batches, labels or statuses at most"
            )));
        }
        if self.since.is_some_and(|it| !it.is_finite() || it < 0.0) {
            return Err(invalid("`since` must be seconds since 1970".to_owned()));
        }
        self.batch.iter().try_for_each(|it| check_name("a batch's name", it))?;
        self.id.iter().try_for_each(|it| check_name("a launch's id", it))?;
        self.label_pairs().map(drop)
    }

    pub fn label_pairs(&self) -> Result<Vec<(String, String)>, Problem> {
        let split = |text: &String| {
            let (key, value) = text.split_once('=').ok_or("give a label as KEY=VALUE")?;
            Labels::check(key, value).map(|()| (key.to_owned(), value.to_owned()))
        };
        self.label.iter().map(split).collect::<Result<_, String>>().map_err(invalid)
    }
}

/// The name that JSON has for a plain variant, such as `running`.
pub fn spell(variant: impl Serialize) -> String {
    let name = serde_json::to_value(variant).ok();
    name.as_ref().and_then(|it| it.as_str()).unwrap_or_default().to_owned()
}

/// The opposite of [`spell`].
pub fn word<T: serde::de::DeserializeOwned>(text: &str) -> Option<T> {
    serde_json::from_value(text.into()).ok()
}

fn invalid(message: String) -> Problem {
    Problem::new(Code::Invalid, message)
}
