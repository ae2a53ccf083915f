//! The few settings that an operator may change, as `docs/configuration.md` describes them.
//!
//! They come from an optional file in the cluster's directory, which a node reads once, when it starts.
//! Nodes need not agree on them, so a change can be rolled out one node at a time. That is why the
//! interval between pings is not among them: a node's neighbours depend on it.

use std::io::ErrorKind;
use std::num::NonZero;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;
use std::{env, fs};

use bytesize::ByteSize;
use humantime::format_duration;
use serde::Deserialize;
use waypoint_node::Settings;

use crate::error::ServeError;

const FILE_NAME: &str = "waypoint.toml";
const REPLACE_AFTER_VARIABLE: &str = "WAYPOINT_REPLACE_AFTER";

const SECOND: Duration = Duration::from_secs(1);
const FAILURE_TIMEOUTS: RangeInclusive<Duration> =
    Duration::from_millis(675)..=Duration::from_mins(1);
const DISK_TIMEOUTS: RangeInclusive<Duration> = SECOND..=Duration::from_mins(10);
/// The longest is a year.
const REPLACEMENT_DELAYS: RangeInclusive<Duration> = SECOND..=Duration::from_secs(31_557_600);
const AGENT_MEMORY_MIN: ByteSize = ByteSize::mib(64);

/// Each field is `None` unless the operator has set it.
#[derive(Debug, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Configuration {
    failure_timeout: Option<Time>,
    disk_timeout: Option<Time>,
    replace_after: Option<Time>,
    agent_memory: Option<ByteSize>,
    pub cores: Option<NonZero<u16>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Deserialize)]
#[serde(try_from = "toml::Value")]
struct Time(Duration);

impl Configuration {
    pub fn read(cluster_directory: &Path) -> Result<Configuration, ServeError> {
        let path = cluster_directory.join(FILE_NAME);
        let parsed = match fs::read_to_string(&path) {
            Ok(text) => Configuration::parse(&text),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Configuration::default()),
            Err(error) => Err(error.to_string()),
        };
        let invalid = |origin: String, reason| ServeError::Configuration { origin, reason };
        let configuration = parsed.map_err(|reason| invalid(path.display().to_string(), reason))?;
        let variable = env::var_os(REPLACE_AFTER_VARIABLE).unwrap_or_default();
        let overridden = configuration.with_replace_after(&variable.to_string_lossy());
        overridden.map_err(|reason| invalid(REPLACE_AFTER_VARIABLE.to_owned(), reason))
    }

    /// Overrides the settings that the operator has set.
    pub fn apply(&self, defaults: Settings) -> Settings {
        let or = |time: Option<Time>, default| time.map_or(default, |time| time.0);
        Settings {
            dead_after: or(self.failure_timeout, defaults.dead_after),
            disk_hung_after: or(self.disk_timeout, defaults.disk_hung_after),
            replace_after: or(self.replace_after, defaults.replace_after),
            load_bytes_max: self.agent_memory.map_or(defaults.load_bytes_max, |it| it.0 as usize),
            ..defaults
        }
    }

    /// If the operator has set anything, shows the values that are in use.
    pub fn log(&self, settings: &Settings, cores: usize) {
        if *self != Configuration::default() {
            tracing::info!(
                event = "configured",
                failure_timeout = %format_duration(settings.dead_after),
                disk_timeout = %format_duration(settings.disk_hung_after),
                replace_after = %format_duration(settings.replace_after),
                agent_memory = %ByteSize(settings.load_bytes_max as u64),
                cores,
                "some settings have been changed"
            );
        }
    }

    fn parse(text: &str) -> Result<Configuration, String> {
        let configuration: Configuration = toml::from_str(text).map_err(|error| {
            let lines_before = |at| text.bytes().take(at).filter(|byte| *byte == b'\n').count();
            let line = 1 + error.span().map_or(0, |span| lines_before(span.start));
            format!("line {line}: {}", error.message())
        })?;
        configuration.check().map(|()| configuration)
    }

    /// An empty variable counts as not set.
    fn with_replace_after(mut self, variable: &str) -> Result<Configuration, String> {
        if !variable.is_empty() {
            self.replace_after = Some(Time::try_from(toml::Value::from(variable))?);
        }
        self.check().map(|()| self)
    }

    fn check(&self) -> Result<(), String> {
        for (name, time, allowed) in [
            ("failure_timeout", self.failure_timeout, FAILURE_TIMEOUTS),
            ("disk_timeout", self.disk_timeout, DISK_TIMEOUTS),
            ("replace_after", self.replace_after, REPLACEMENT_DELAYS),
        ] {
            if let Some(Time(time)) = time.filter(|time| !allowed.contains(&time.0)) {
                let [time, least, most] =
                    [time, *allowed.start(), *allowed.end()].map(format_duration);
                return Err(format!("{name} is {time}, and must be from {least} to {most}"));
            }
        }
        let Settings { dead_after, replace_after, .. } = self.apply(Settings::default());
        if replace_after <= dead_after {
            let [replace_after, timeout] = [replace_after, dead_after].map(format_duration);
            return Err(format!(
                "replace_after is {replace_after}, and must be longer than failure_timeout, which is {timeout}"
            ));
        }
        match self.agent_memory.filter(|size| *size < AGENT_MEMORY_MIN) {
            Some(size) => {
                Err(format!("agent_memory is {size}, and must be at least {AGENT_MEMORY_MIN}"))
            }
            None => Ok(()),
        }
    }
}

impl TryFrom<toml::Value> for Time {
    type Error = String;

    fn try_from(value: toml::Value) -> Result<Time, String> {
        let time = value.as_str().and_then(|text| humantime::parse_duration(text).ok());
        let advice = r#"a duration is a number and a unit, such as "500ms", "10s", "5m" or "2h""#;
        time.map(Time).ok_or_else(|| advice.to_owned())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn settings(text: &str, variable: &str) -> Result<Settings, String> {
        Ok(Configuration::parse(text)?.with_replace_after(variable)?.apply(Settings::default()))
    }

    #[test]
    fn the_documented_example_has_the_default_values() {
        let document = include_str!("../../../docs/configuration.md");
        let example = document.split("```toml").nth(1).and_then(|it| it.split("```").next());
        assert_eq!(settings(example.unwrap(), ""), Ok(Settings::default()));
        assert_eq!(settings("", ""), Ok(Settings::default()));
    }

    #[test]
    fn each_setting_reaches_the_node_and_the_variable_overrides_the_file() {
        let text = "failure_timeout = '3s'\ndisk_timeout = '1m 30s'\nreplace_after = '2h'\n\
                    agent_memory = '256MiB'";
        let expected = Settings {
            dead_after: 3 * SECOND,
            disk_hung_after: 90 * SECOND,
            replace_after: 7200 * SECOND,
            load_bytes_max: 256 << 20,
            ..Settings::default()
        };
        assert_eq!(settings(text, ""), Ok(expected.clone()));
        assert_eq!(settings(text, "10s"), Ok(Settings { replace_after: 10 * SECOND, ..expected }));
    }

    #[test]
    fn a_mistake_is_named_with_what_would_be_right() {
        for (text, variable, saying) in [
            (
                "\nfailure_timout = '1s'",
                "",
                "line 2: unknown field `failure_timout`, expected one of",
            ),
            ("failure_timeout = 10", "", "line 1: a duration is a number and a unit"),
            ("failure_timeout = '10'", "", "line 1: a duration is a number and a unit"),
            ("failure_timeout = 10s", "", "line 1: "),
            ("failure_timeout = '1ms'", "", "failure_timeout is 1ms, and must be from 675ms to 1m"),
            ("replace_after = '900y'", "", "must be from 1s to 1year"),
            ("failure_timeout = '20s'", "10s", "must be longer than failure_timeout, which is 20s"),
            ("agent_memory = 512", "", "agent_memory is 512 B, and must be at least 64.0 MiB"),
            ("cores = 0", "", "line 1: "),
            ("", "soon", "a duration is a number and a unit"),
        ] {
            let reason = settings(text, variable).unwrap_err();
            assert!(reason.contains(saying), "{text:?} gave {reason:?}");
        }
    }

    #[test]
    fn the_shortest_failure_timeout_outlasts_two_lost_pings() {
        assert!(*FAILURE_TIMEOUTS.start() > 3 * Settings::default().ping_interval);
    }
}
