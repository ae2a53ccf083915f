//! Finds out which node a process serves from its command line, whatever the order of the options.

use std::ffi::OsString;

/// The directory and the node of `waypoint serve`. Each of that command's options takes one value,
/// which a test of the command line checks, so they need not be listed here.
pub fn serve_arguments(command_line: &[OsString]) -> Option<(&OsString, &OsString)> {
    let (mut words, mut positional) = (command_line.iter().skip(1), Vec::new());
    while let Some(word) = words.next() {
        match word.as_encoded_bytes() {
            b"--" => positional.extend(words.by_ref()),
            [b'-', b'-', option @ ..] if option.contains(&b'=') => {}
            [b'-', b'-', ..] => drop(words.next()),
            _ => positional.push(word),
        }
    }
    match positional[..] {
        [serve, directory, node] if serve == "serve" => Some((directory, node)),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_served(line: &str) -> bool {
        let words: Vec<OsString> = line.split(' ').map(OsString::from).collect();
        serve_arguments(&words).is_some_and(|(directory, node)| directory == "c" && node == "n0")
    }

    #[test]
    fn options_may_come_anywhere() {
        for line in [
            "waypoint serve c n0",
            "waypoint serve c n0 --data d",
            "waypoint serve --data d c n0",
            "waypoint serve c --data=d n0",
            "waypoint --cluster serve serve --token -- c n0",
            "waypoint serve --data d -- c n0",
        ] {
            assert!(is_served(line), "{line}");
        }
    }

    #[test]
    fn a_command_that_only_has_the_same_words_is_no_node() {
        for line in ["waypoint run serve c n0", "waypoint serve --data c n0", "grep -r serve c n0"]
        {
            assert!(!is_served(line), "{line}");
        }
    }
}
