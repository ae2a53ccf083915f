//! A table's rows as CSV: a column for the place, one for the key, and one for each field.

use std::borrow::Cow;
use std::collections::HashSet;
use std::io::{self, BufRead, BufReader, BufWriter, Seek, Write};

use futures_util::{Stream, StreamExt, TryStreamExt, stream};
use indexmap::{IndexMap, IndexSet};
use serde_json::value::RawValue;
use waypoint_client::api::{Json, Row};

use super::number::{Point, push_number};
use super::{Guard, Reading, Sheet, bare, print_records};
use crate::error::Error;
use crate::input::Source;

/// The column of the rows that are not objects. A cell has the whole row: as JSON, or else as the text of a string.
const VALUE_COLUMN: &str = "_value";
/// An empty cell is a key that somebody forgot. So a dump adds this invisible character to a key that has no other.
const FILLER: char = '\u{2060}';
const IN_MEMORY_BYTES_MAX: usize = 32 << 20;

#[derive(Clone, clap::Args)]
pub struct Columns {
    /// The column that has each row's place
    #[arg(long, value_name = "C", default_value = "place", requires = "csv")]
    place_column: String,
    /// The column that has each row's key
    #[arg(long, value_name = "C", default_value = "key", requires = "csv")]
    key_column: String,
}

pub struct RowReader {
    sheet: Sheet,
    place: usize,
    key: usize,
    fields: Vec<Field>,
    whole_value: Option<Field>,
    places: HashSet<String>,
    point: Point,
    json: String,
}

struct Field {
    column: usize,
    /// Its name as JSON, and a colon.
    label: String,
    is_number: bool,
}

impl RowReader {
    /// Reads the header from standard input.
    pub fn open(
        columns: &Columns,
        numbers: &[String],
        decimal_mark: Option<char>,
        reading: Reading,
        places: HashSet<String>,
    ) -> Result<RowReader, String> {
        let named = [&columns.place_column, &columns.key_column].into_iter().chain(numbers);
        let needed = Vec::from_iter(named.map(String::as_str));
        let sheet = Sheet::open(io::stdin(), &needed, &[], reading)?;
        let point = match decimal_mark {
            Some(mark) => Point::Given(mark),
            None if sheet.records.separator == b';' => Point::Doubtful,
            None => Point::Usual,
        };
        let find =
            |name: &str| sheet.column(name).ok_or(format!("the header has no column `{name}`"));
        let (place, key) = (find(needed[0])?, find(needed[1])?);
        sheet.check_title_is_no_row(|cells| {
            let cell = |column: usize| cells.get(column).map_or("", |it| bare(it));
            places.contains(cell(place)) && !cell(key).is_empty()
        })?;
        let checked =
            sheet.check_hides_no_row(place, |name| places.contains(bare(name)), |_, _| true);
        checked.map_err(|reason| format!("line {}: {reason}", sheet.line()))?;
        let field = |(column, name): (usize, &String)| {
            let is_number = numbers.iter().any(|number| sheet.column(number) == Some(column));
            let label = format!("{}:", serde_json::json!(name));
            let is_field = column != place && column != key && !name.is_empty();
            is_field.then_some(Field { column, label, is_number })
        };
        let mut fields = Vec::from_iter(sheet.header().iter().enumerate().filter_map(field));
        let whole_value =
            fields.extract_if(.., |it| sheet.header()[it.column] == VALUE_COLUMN).next();
        Ok(RowReader { sheet, place, key, fields, whole_value, places, point, json: String::new() })
    }

    fn row(&mut self) -> Result<Row, String> {
        let RowReader { sheet, json, .. } = self;
        let name = |column: usize| sheet.header().get(column).map_or("", String::as_str);
        let cell = |column| {
            sheet
                .cell(column)
                .ok_or_else(|| format!("it ends before the column `{}`", name(column)))
        };
        sheet.check_hides_no_row(
            self.place,
            |name| self.places.contains(bare(name)),
            |_, _| true,
        )?;
        let push = |json: &mut String, Field { column, is_number, .. }: &Field| {
            let text = cell(*column)?;
            if *is_number {
                let pushed = push_number(json, &text, self.point);
                pushed
                    .map_err(|fault| format!("column `{}`: `{text:.80}` {fault}", name(*column)))?;
            } else if text.bytes().any(|byte| matches!(byte, ..b' ' | b'"' | b'\\')) {
                json.push_str(&serde_json::json!(text).to_string());
            } else {
                json.extend(["\"", &text, "\""]);
            }
            Ok::<_, String>(())
        };
        let is_filled = |field: &&Field| sheet.cell(field.column).is_some_and(|it| !it.is_empty());
        json.clear();
        if let Some(whole) = &self.whole_value
            && let text = cell(whole.column)?
            && !text.is_empty()
        {
            if let Some(Field { column, .. }) = self.fields.iter().find(is_filled) {
                return Err(format!(
                    "it has both a `{VALUE_COLUMN}` and the field `{}`",
                    name(*column)
                ));
            }
            match is_json(&text) && !whole.is_number {
                true => json.push_str(&text),
                false => push(json, whole)?,
            }
        } else {
            json.push('{');
            for field in &self.fields {
                json.extend([if json.len() > 1 { "," } else { "" }, &field.label]);
                push(json, field)?;
            }
            json.push('}');
        }
        let (place, mut key) = (cell(self.place)?.trim().to_owned(), cell(self.key)?.into_owned());
        if is_only_filler(&key) && key.pop().is_none() {
            return Err(format!("column `{}`: the key is empty", name(self.key)));
        }
        Ok(Row { place, key, value: Json::parse(json).map_err(|problem| problem.message)? })
    }
}

impl Source for RowReader {
    type Item = Row;

    fn next(&mut self) -> Result<Option<(u64, Row)>, String> {
        let Some(line) = self.sheet.next_row()? else { return Ok(None) };
        self.row().map(|row| Some((line, row))).map_err(|reason| format!("line {line}: {reason}"))
    }

    fn would_wait(&self) -> bool {
        false
    }
}

/// The header must name every field of every row, so the rows are first set aside.
pub async fn print_rows(
    columns: &Columns,
    rows: impl Stream<Item = Result<Row, Error>>,
) -> Result<(), Error> {
    let mut aside =
        BufWriter::with_capacity(1 << 16, tempfile::spooled_tempfile(IN_MEMORY_BYTES_MAX));
    let (mut rows, mut names) = (std::pin::pin!(rows), IndexSet::new());
    while let Some(Row { place, mut key, value }) = rows.try_next().await? {
        key.extend(is_only_filler(&key).then_some(FILLER));
        let mut cells = vec![Cow::from(place), Cow::from(key)];
        for (name, text) in fields_of(&value) {
            let column =
                2 + names.get_index_of(&*name).unwrap_or_else(|| names.insert_full(name).0);
            cells.resize(cells.len().max(column + 1), Cow::default());
            cells[column] = text;
        }
        serde_json::to_writer(&mut aside, &cells).map_err(no_room)?;
        aside.write_all(b"\n").map_err(no_room)?;
    }
    let mut header = vec![columns.place_column.clone(), columns.key_column.clone()];
    if let Some(name) = header.iter().find(|name| names.contains(*name)) {
        let remedy = "name the columns with --place-column and --key-column";
        return Err(Error::Input(format!("the rows have a field `{name}`: {remedy}")));
    }
    header.extend(names);
    let (mut aside, width) = (aside.into_inner().map_err(no_room)?, header.len());
    aside.rewind().map_err(no_room)?;
    let records = BufReader::with_capacity(1 << 16, aside).lines().map(|line| {
        let mut cells: Vec<String> =
            serde_json::from_str(&line.map_err(no_room)?).map_err(no_room)?;
        cells.resize(width, String::new());
        Ok(cells)
    });
    print_records(stream::iter([Ok(header)]).chain(stream::iter(records)), Guard::Marked).await
}

fn fields_of(value: &Json) -> Vec<(String, Cow<'_, str>)> {
    let fields = value.decode::<IndexMap<String, &RawValue>>().ok();
    let Some(fields) = fields.filter(|it| !it.contains_key(VALUE_COLUMN) && !it.contains_key(""))
    else {
        let text = Some(cell_of(value.text())).filter(|it| !it.is_empty() && !is_json(it));
        return vec![(VALUE_COLUMN.to_owned(), text.unwrap_or(value.text().into()))];
    };
    fields.into_iter().map(|(name, raw)| (name, cell_of(raw.get()))).collect()
}

fn is_only_filler(key: &str) -> bool {
    key.chars().all(|it| it == FILLER)
}

fn is_json(text: &str) -> bool {
    serde_json::from_str::<&RawValue>(text).is_ok()
}

/// A string is shown as its text, `null` as nothing, and anything else as its JSON.
fn cell_of(json: &str) -> Cow<'_, str> {
    match json.strip_prefix('"').and_then(|rest| rest.strip_suffix('"')) {
        Some(text) if text.contains('\\') => {
            serde_json::from_str(json).map_or(text.into(), Cow::Owned)
        }
        Some(text) => text.into(),
        None if json == "null" => "".into(),
        None => json.into(),
    }
}

fn no_room(error: impl std::fmt::Display) -> Error {
    Error::Work(format!("cannot keep the rows in a temporary file: {error}: set TMPDIR"))
}
