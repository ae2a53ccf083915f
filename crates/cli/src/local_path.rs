//! Arguments that name a file or a directory which a command writes, or reads a backup from.

use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};
use waypoint_config::{BucketUrl, Location};

/// Refuses a URL. To the file system, `s3://bucket` is a folder below one called `s3:`.
pub fn local_path() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| unless_a_url(path, "give"))
}

pub fn backup_location() -> impl TypedValueParser<Value = Location> {
    PathBufValueParser::new().try_map(|path| match path.to_str() {
        Some(url) if url.starts_with(BucketUrl::SCHEME) => url.parse().map(Location::Bucket),
        // As a script leaves it that tidies its paths.
        _ if path.starts_with("s3:") => {
            Err("write it as s3://BUCKET/PREFIX, with two slashes".into())
        }
        _ => unless_a_url(path, "give s3://BUCKET/PREFIX, or").map(Location::Folder),
    })
}

fn unless_a_url(path: PathBuf, give: &str) -> Result<PathBuf, String> {
    match scheme_of(&path.to_string_lossy()) {
        Some(scheme) => Err(format!(
            "the scheme `{scheme}://` is unknown: {give} a path on this machine, with `./` in front if it is really called that"
        )),
        None => Ok(path),
    }
}

fn scheme_of(path: &str) -> Option<&str> {
    Some(path.split_once("://")?.0).filter(|it| !it.is_empty() && !it.contains('/'))
}
