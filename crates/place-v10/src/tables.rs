//! A place's tables, and the calls that agents at other places make on them.

use imbl::OrdMap;
use num_bigint::BigInt;
use serde::{Deserialize, Serialize};
use waypoint_machine::{Answer, Problem};

use super::rows::Rows;
use super::sizes;
use waypoint_primitives::ids::Name;

const SCAN_BYTES_MAX: usize = 512 << 20;
const TABLE_NAME_BYTES_MAX: usize = 256;
const DECIMAL_DIGITS_MAX: usize = 4300;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tables {
    /// Values are JSON text.
    #[serde(deserialize_with = "waypoint_primitives::encoding::read_map")]
    pub tables: OrdMap<Name, Rows>,
}

/// Sets a row, or with `None` deletes it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Write {
    pub table: Name,
    pub key: Name,
    pub value: Option<Name>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TableOperation {
    Check,
    Get { key: String },
    Put { key: String, value: String },
    Add { key: String, amount: String },
    Delete { key: String },
    Scan { prefix: String, after: Option<String>, limit: Option<u64> },
}

impl Tables {
    pub fn create(&mut self, name: Name) {
        self.tables.entry(name).or_default();
    }

    pub fn size_bytes(&self) -> u64 {
        self.tables.values().map(Rows::size_bytes).sum()
    }

    pub fn write(&mut self, Write { table, key, value }: Write) {
        if let Some(rows) = self.tables.get_mut(&table) {
            rows.set(key, value);
        }
    }

    pub fn perform(&mut self, name: &str, operation: &TableOperation) -> Answer {
        let Some(rows) = self.tables.get_mut(name) else { return no_such_table(name) };
        match operation {
            TableOperation::Check => {}
            TableOperation::Put { key, value } => rows.set(key.into(), Some(value.into())),
            TableOperation::Delete { key } => rows.set(key.into(), None),
            TableOperation::Get { key } => {
                return rows.get(key).map_or(Answer::Missing, |it| Answer::Json(it.to_owned()));
            }
            TableOperation::Add { key, amount } => return add(rows, key, amount),
            TableOperation::Scan { prefix, after, limit } => {
                return scan(rows, prefix, after.as_deref(), *limit);
            }
        }
        Answer::Done
    }
}

fn add(rows: &mut Rows, key: &str, amount: &str) -> Answer {
    match add_json(rows.get(key).unwrap_or("0"), amount) {
        Ok(sum) => {
            rows.set(key.into(), Some(sum.as_str().into()));
            Answer::Json(sum)
        }
        Err((problem, message)) => Answer::Error(problem, message.to_owned()),
    }
}

fn add_json(left: &str, right: &str) -> Result<String, (Problem, &'static str)> {
    let is_number =
        |text: &str| text.starts_with(|first: char| first == '-' || first.is_ascii_digit());
    let not_a_number = || (Problem::TypeError, "only a number can be added to");
    let too_large = || (Problem::ValueError, "the sum is too large for JSON");
    if !is_number(left) || !is_number(right) {
        return Err(not_a_number());
    }
    if left.len().max(right.len()) > DECIMAL_DIGITS_MAX + 1 {
        return Err(too_large());
    }
    if let (Ok(left), Ok(right)) = (left.parse::<BigInt>(), right.parse::<BigInt>()) {
        let sum = (left + right).to_string();
        let digits = sum.trim_start_matches('-').len();
        return if digits <= DECIMAL_DIGITS_MAX { Ok(sum) } else { Err(too_large()) };
    }
    let float = |text: &str| text.parse::<f64>().map_err(|_| not_a_number());
    let sum = float(left)? + float(right)?;
    if !sum.is_finite() {
        return Err(too_large());
    }
    Ok(ryu::Buffer::new().format_finite(sum).to_owned())
}

fn scan(rows: &Rows, prefix: &str, after: Option<&str>, limit: Option<u64>) -> Answer {
    let after = after.filter(|after| *after >= prefix);
    let found = rows
        .starting_at(after.unwrap_or(prefix))
        .skip_while(|(key, _)| Some(*key) == after)
        .take_while(|(key, _)| key.starts_with(prefix));
    let mut json = String::from("[");
    for (key, value) in found.take(limit.map_or(usize::MAX, |limit| limit as usize)) {
        if json.len() + key.len() + value.len() > SCAN_BYTES_MAX {
            let message = "the scan is too large: give it a limit";
            return Answer::Error(Problem::ValueError, message.to_owned());
        }
        let separator = if json.len() > 1 { ",[" } else { "[" };
        json.extend([separator, &serde_json::Value::from(key).to_string(), ",", value, "]"]);
    }
    Answer::Json(json + "]")
}

pub fn no_such_table(name: &str) -> Answer {
    let name = &name[..name.floor_char_boundary(TABLE_NAME_BYTES_MAX)];
    Answer::Error(Problem::NoSuchResource, format!("this place has no resource named '{name}'"))
}

pub fn operation_bytes(operation: &TableOperation) -> usize {
    let contents = match operation {
        TableOperation::Check => 0,
        TableOperation::Get { key } | TableOperation::Delete { key } => key.len(),
        TableOperation::Put { key, value } | TableOperation::Add { key, amount: value } => {
            key.len() + value.len()
        }
        TableOperation::Scan { prefix, after, .. } => {
            prefix.len() + after.as_ref().map_or(0, String::len)
        }
    };
    sizes::TABLE_OPERATION + contents
}
