//! Reading and changing a place's tables from outside.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use waypoint_machine::row_bytes;

use super::{Code, Json, Problem, check_size, parse_object};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Row {
    #[serde(deserialize_with = "super::names::text_or_integer")]
    pub place: String,
    #[serde(deserialize_with = "super::names::text_or_integer")]
    pub key: String,
    pub value: Json,
}

/// One atomic step: if an operation fails, none applies.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Transaction {
    pub operations: Vec<Operation>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub once: Option<Once>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub enum Operation {
    Get {
        key: String,
    },
    Put {
        key: String,
        value: Json,
    },
    Add {
        key: String,
        #[schema(value_type = f64)]
        amount: Json,
        /// Add to this field of the row, which is an object, and leave the others as they are.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        field: Option<String>,
        /// The transaction fails if the sum would be less.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<f64>)]
        min: Option<Json>,
        /// The transaction fails if the sum would be more.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        #[schema(value_type = Option<f64>)]
        max: Option<Json>,
    },
    /// The transaction fails unless this holds. It needs either `equals` or `absent`.
    Check {
        key: String,
        #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "even_null")]
        equals: Option<Json>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        absent: Option<bool>,
    },
    Delete {
        key: String,
    },
    Scan {
        #[serde(default)]
        prefix: String,
        after: Option<String>,
        limit: Option<u64>,
    },
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Session {
    pub session: u64,
    /// Given with an owner's session, and shown with each use of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seal: Option<u64>,
}

/// Names a write, so that it applies once however often it is sent, and to whichever nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Once {
    pub session: u64,
    /// Given with an owner's session, and shown with each use of it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seal: Option<u64>,
    /// Upwards from 1, with one write under way at a time.
    pub number: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Answers {
    pub answers: Vec<Answer>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Answer {
    /// The row that `get` found, the sum of `add`, or the `[key, value]` pairs of `scan`.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "Json::present")]
    pub value: Option<Json>,
}

/// The next rows of a dump. Its last page has `finished` or an `error`.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct RowPage {
    /// `[key, value]` pairs.
    #[serde(default, skip_serializing_if = "Option::is_none", deserialize_with = "Json::present")]
    pub rows: Option<Json>,
    pub finished: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<Problem>,
}

fn even_null<'de, D: serde::Deserializer<'de>>(from: D) -> Result<Option<Json>, D::Error> {
    Json::deserialize(from).map(Some)
}

impl Row {
    pub fn parse(line: &[u8]) -> Result<Row, Problem> {
        let row: Row = parse_object(line)?;
        row.check().map(|()| row)
    }

    /// Everything but whether its place exists.
    pub fn check(&self) -> Result<(), Problem> {
        check_size("a row", self.size_bytes())
    }

    /// At most, as JSON.
    pub fn size_bytes(&self) -> usize {
        row_bytes(&self.key, self.value.text())
    }
}

impl Operation {
    /// An addition to the whole row, with no bounds.
    pub fn add(key: String, amount: Json) -> Operation {
        Operation::Add { key, amount, field: None, min: None, max: None }
    }

    pub fn check(&self) -> Result<(), Problem> {
        match self {
            Operation::Put { key, value } | Operation::Add { key, amount: value, .. } => {
                check_size("a row", row_bytes(key, value.text()))
            }
            Operation::Check { equals, absent, .. } if equals.is_some() == absent.is_some() => {
                Err(Problem::new(Code::Invalid, "a `check` needs either `equals` or `absent`"))
            }
            _ => Ok(()),
        }
    }

    pub fn is_write(&self) -> bool {
        matches!(self, Operation::Put { .. } | Operation::Add { .. } | Operation::Delete { .. })
    }
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Tables {
    /// By name.
    pub tables: Vec<TableSize>,
}

/// A table's totals over all places, each counted at its own moment.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct TableSize {
    pub name: String,
    pub rows: u64,
    pub bytes: u64,
}

#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct TableGeneration {
    /// How often a table of this name has been created or dropped.
    pub generation: u64,
}
