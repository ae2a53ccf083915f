//! The CSV file of `--places-file`.

use std::collections::HashMap;
use std::fs::File;
use std::path::Path;

use waypoint_client::api::check_new_name;
use waypoint_map::PlannedPlace;

use crate::error::Error;
use crate::output;
use crate::spreadsheet::{Apostrophes, Doubts, Reading, Sheet, bare};

const COLUMNS: [&str; 4] = ["name", "region", "host", "capacity"];
/// What a spreadsheet's row of sums is called.
const TOTALS: [&str; 5] = ["total", "totals", "subtotal", "grand total", "sum"];

/// Where the file has each of [`COLUMNS`].
type Columns = [Option<usize>; COLUMNS.len()];

pub fn read(path: &Path, header_line: Option<u64>) -> Result<Vec<PlannedPlace>, Error> {
    let places =
        File::open(path).map_err(|error| error.to_string()).and_then(|it| parse(it, header_line));
    places.map_err(|reason| Error::Input(format!("{}: {reason}", path.display())))
}

/// The hosts that the places name, in the form of `--hosts`.
pub fn hosts_of(places: &[PlannedPlace]) -> Vec<String> {
    let mut regions = indexmap::IndexMap::new();
    for (host, region) in places.iter().filter_map(|it| Some((it.host.as_ref()?, &it.region))) {
        let known: &mut Option<&String> = regions.entry(host).or_default();
        *known = known.or(region.as_ref());
    }
    regions
        .into_iter()
        .map(|(host, it)| it.map_or(host.clone(), |it| format!("{it}={host}")))
        .collect()
}

/// The place that a line would give if its quotes were ordinary characters.
fn read_literally(cells: &[&str], columns: Columns) -> Option<PlannedPlace> {
    let cell = |column: Option<usize>| Some(bare(cells.get(column?)?)).filter(|it| !it.is_empty());
    parse_place(columns.map(cell)).ok()
}

fn check_quotes(sheet: &Sheet, columns: Columns) -> Result<(), String> {
    let is_name =
        |name: &str| !name.contains('"') && parse_place([Some(name), None, None, None]).is_ok();
    // Nearly any text is a name, so the other cells must tell.
    let fit = |cells: &[&str], Doubts { is_prose, is_ragged }| {
        let place = read_literally(cells, columns);
        !is_prose && place.is_some_and(|it| it.capacity.is_some() || !is_ragged)
    };
    let checked = sheet.check_hides_no_row(columns[0].unwrap_or(0), is_name, fit);
    checked.map_err(|reason| format!("line {}: {reason}", sheet.line()))
}

/// A line above the header could be a place if it would be one below it, or would be but for the way that it writes its capacity.
fn check_title(
    sheet: &Sheet,
    columns @ [name, region, host, capacity]: Columns,
) -> Result<(), String> {
    let is_number = |cell: &str| cell.chars().all(|it| it.is_ascii_digit() || ".,' ".contains(it));
    sheet.check_title_is_no_row(|cells| {
        let has_number =
            capacity.and_then(|at| cells.get(at)).is_some_and(|it| is_number(bare(it)));
        read_literally(cells, if has_number { [name, region, host, None] } else { columns })
            .is_some()
    })
}

fn parse(file: File, header_line: Option<u64>) -> Result<Vec<PlannedPlace>, String> {
    // No dump writes such a file, so no apostrophe in it is an old guard.
    let reading = Reading { header_line, apostrophes: Some(Apostrophes::Keep) };
    let mut sheet = Sheet::open(file, &COLUMNS[..1], &COLUMNS[1..], reading)?;
    check_spelling(&sheet)?;
    let columns = COLUMNS.map(|name| sheet.column(name));
    check_title(&sheet, columns)?;
    check_quotes(&sheet, columns)?;
    let (mut places, mut lines) = (Vec::new(), HashMap::new());
    while let Some(line) = sheet.next_row()? {
        let cells = columns.map(|column| sheet.cell(column?));
        let cells =
            cells.each_ref().map(|it| Some(it.as_ref()?.trim()).filter(|it| !it.is_empty()));
        check_quotes(&sheet, columns)?;
        let place = parse_place(cells).map_err(|reason| format!("line {line}: {reason}"))?;
        if let Some(earlier) = lines.insert(place.name.clone(), line) {
            return Err(format!("line {line}: `{}` is on line {earlier} too", place.name));
        }
        places.push(place);
    }
    // A note below the table looks like this.
    if places.iter().any(|it| it.region.is_some())
        && let Some(PlannedPlace { name, .. }) =
            places.iter().find(|it| it.region.is_none() && it.host.is_none())
    {
        let line = lines[name];
        output::note(&format!("line {line}: `{name}` has no region or host, so it gets any"));
    }
    if places.is_empty() { Err("it lists no place".to_owned()) } else { Ok(places) }
}

/// Other columns are ignored, so one that is misspelt would silently leave every place with the default.
fn check_spelling(sheet: &Sheet) -> Result<(), String> {
    for known in COLUMNS.into_iter().filter(|it| sheet.column(it).is_none()) {
        let is_like_it = |name: &&String| {
            let name = name.trim().to_lowercase();
            // `cost` is no slip for `host`.
            name.starts_with(&known[..1]) && strsim::osa_distance(&name, known) <= known.len() / 4
        };
        if let Some(name) = sheet.header().iter().find(is_like_it) {
            return Err(format!(
                "the header has `{name}`: call it `{known}`, or something else if it is to be ignored"
            ));
        }
    }
    Ok(())
}

fn parse_place([name, region, host, capacity]: [Option<&str>; 4]) -> Result<PlannedPlace, String> {
    let name = name.ok_or("the `name` is empty")?;
    check_new_name("a place's name", name).map_err(|problem| problem.message)?;
    if region.or(host).is_none() && TOTALS.contains(&&*name.to_lowercase()) {
        return Err(format!(
            "`{name}` looks like a row of sums: remove it, and if it is a place, use `place add`"
        ));
    }
    // A rule below the table, or the fence of a block of code.
    if name.bytes().all(|byte| byte.is_ascii_punctuation()) {
        return Err(format!("the `name`, `{name}`, has no letter or digit"));
    }
    let number = |text: &str| {
        // A column of whole numbers that has gaps is often exported as `5000.0`.
        let digits = text.strip_suffix(".0").or(text.strip_suffix(".00")).unwrap_or(text);
        digits.parse().map_err(|_| format!("the `capacity`, `{text}`, must have only digits"))
    };
    Ok(PlannedPlace {
        name: name.to_owned(),
        region: region.map(str::to_owned),
        host: host.map(str::to_owned),
        capacity: capacity.map(number).transpose()?,
    })
}
