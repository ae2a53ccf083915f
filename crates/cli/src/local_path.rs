//! Arguments that name a file or a directory which a command writes, or reads a backup from.

use std::path::PathBuf;

use clap::builder::{PathBufValueParser, TypedValueParser};
use waypoint_config::{BucketUrl, Location};

/// Refuses an address on another machine. To the file system, `s3://bucket` is a folder below one called `s3:`.
pub fn local_path() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(|path| unless_a_url(path, "give"))
}

pub fn backup_location() -> impl TypedValueParser<Value = Location> {
    PathBufValueParser::new().try_map(|path| match path.to_str() {
        Some(url) if url.starts_with(BucketUrl::SCHEME) => url.parse().map(Location::Bucket),
        // As other tools take it, or a script leaves it that tidies its paths.
        Some(url) if url.starts_with("s3:") || url.starts_with("s3//") => {
            Err("write it as s3://BUCKET/PREFIX, with two slashes".into())
        }
        _ => unless_a_url(path, "give s3://BUCKET/PREFIX, or").map(Location::Folder),
    })
}

fn unless_a_url(path: PathBuf, give: &str) -> Result<PathBuf, String> {
    let text = path.to_string_lossy();
    let Some(remote) = remote_of(&text) else { return Ok(path) };
    let fault = match text[remote.len()..].starts_with("://") {
        true => format!("the scheme `{remote}://` is unknown"),
        false => format!("`{remote}:` looks like a store or another machine"),
    };
    Err(format!(
        "{fault}: {give} a path on this machine, with `./` in front if it is really called that"
    ))
}

/// What comes before a colon in the first name, as in `gs://x`, `b2:x` and `me@host:x`. A time of day is no such thing.
fn remote_of(path: &str) -> Option<&str> {
    let first = path.split('/').next()?;
    let at = first.find(':').filter(|at| *at > 0)?;
    let (before, after) = (&first[..at], &first[at + 1..]);
    let is_digit = |it: char| it.is_ascii_digit();
    let (before_hour, after_minutes) =
        (before.trim_end_matches(is_digit), after.trim_start_matches(is_digit));
    let is_a_time = before.len() == before_hour.len() + 2
        && after.len() == after_minutes.len() + 2
        && !before_hour.ends_with(|it: char| it.is_alphabetic() && it != 'T');
    (!is_a_time).then_some(before)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_colon_in_the_first_name_means_another_machine_unless_it_is_in_a_time() {
        let remotes = "s3:b/x S3:b s3:2027/x gs://b b2:b/x me@host:/x nas01:20/x 10.0.0.12:9000/x s3:https://h/b";
        for path in remotes.split(' ') {
            assert!(remote_of(path).is_some(), "{path}");
        }
        for path in
            "x ./s3:b /s3:b a/b:c 2027-01-10T16:00:00+00:00 monday-16:30.backup/x".split(' ')
        {
            assert_eq!(remote_of(path), None, "{path}");
        }
    }
}
