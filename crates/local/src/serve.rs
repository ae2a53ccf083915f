//! One `waypoint serve` process, whose output is appended to `DIR/NODE.log`.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use crate::error::{Error, cannot};

/// How much of its log is quoted when a node dies.
const LAST_WORDS_BYTES_MAX: u64 = 2048;

/// The process group id that asks for a new group, which Ctrl-C at the terminal does not reach.
pub(crate) const NEW_GROUP: i32 = 0;

pub(crate) struct Serve {
    pub child: Child,
    node: String,
    log: PathBuf,
    /// The offset at which this process's output begins. Earlier bytes are from earlier processes.
    log_start: u64,
}

impl Serve {
    pub fn spawn(
        mut command: Command,
        directory: &Path,
        node: &str,
        group: i32,
        stdin: Stdio,
    ) -> Result<Serve, Error> {
        let log = directory.join(format!("{node}.log"));
        let spawn = || -> io::Result<(Child, u64)> {
            let file = File::options().create(true).append(true).mode(0o600).open(&log)?;
            let log_start = file.metadata()?.len();
            command.arg("serve").arg(directory).arg(node).process_group(group);
            command.stdin(stdin).stdout(file.try_clone()?).stderr(file);
            Ok((command.spawn()?, log_start))
        };
        let (child, log_start) = spawn().map_err(cannot(format!("start node {node}")))?;
        Ok(Serve { child, node: node.to_owned(), log, log_start })
    }

    /// Fails, with the end of its log, if the process has ended.
    pub fn check(&mut self) -> Result<(), Error> {
        let Some(status) = self.child.try_wait().map_err(cannot("watch a node"))? else {
            return Ok(());
        };
        let last_words = self.last_words().unwrap_or_else(|error| format!("({error})"));
        Err(Error::Died { node: self.node.clone(), status, last_words })
    }

    fn last_words(&self) -> io::Result<String> {
        let mut file = File::open(&self.log)?;
        let start = file.metadata()?.len().saturating_sub(LAST_WORDS_BYTES_MAX);
        file.seek(SeekFrom::Start(start.max(self.log_start)))?;
        let mut bytes = Vec::new();
        file.read_to_end(&mut bytes)?;
        Ok(String::from_utf8_lossy(&bytes).trim_end().to_owned())
    }
}
