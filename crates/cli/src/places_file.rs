//! The CSV file of `--places-file`.

use std::collections::HashMap;
use std::fs::File;
use std::path::Path;

use waypoint_client::api::check_new_name;
use waypoint_map::PlannedPlace;

use crate::error::Error;
use crate::output;
use crate::spreadsheet::Sheet;

pub fn read(path: &Path) -> Result<Vec<PlannedPlace>, Error> {
    let places = File::open(path).map_err(|error| error.to_string()).and_then(parse);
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

fn parse(file: File) -> Result<Vec<PlannedPlace>, String> {
    let mut sheet = Sheet::open(file, &["name"])?;
    let columns = ["name", "region", "host", "capacity"].map(|name| sheet.column(name));
    let (mut places, mut lines) = (Vec::new(), HashMap::new());
    while let Some(line) = sheet.next_row()? {
        let cells =
            columns.map(|column| Some(sheet.cell(column?)?.trim()).filter(|it| !it.is_empty()));
        let place = parse_place(cells).map_err(|reason| format!("line {line}: {reason}"))?;
        if let Some(earlier) = lines.insert(place.name.clone(), line) {
            return Err(format!("line {line}: `{}` is on line {earlier} too", place.name));
        }
        places.push(place);
    }
    // A row of totals, or a note below the table, looks like this.
    if places.iter().any(|it| it.region.is_some())
        && let Some(PlannedPlace { name, .. }) =
            places.iter().find(|it| it.region.is_none() && it.host.is_none())
    {
        let line = lines[name];
        output::note(&format!("line {line}: `{name}` has no region or host, so it gets any"));
    }
    if places.is_empty() { Err("it lists no place".to_owned()) } else { Ok(places) }
}

fn parse_place([name, region, host, capacity]: [Option<&str>; 4]) -> Result<PlannedPlace, String> {
    let name = name.ok_or("the `name` is empty")?;
    check_new_name("a place's name", name).map_err(|problem| problem.message)?;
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
