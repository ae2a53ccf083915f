//! Cleans up a throwaway cluster, however the process that owns it ends.
//!
//! A process that is killed runs no destructors, but the kernel still closes its pipes. So two
//! shells each wait for end-of-file on a pipe that nobody writes to:
//!
//! - The *killer* leads the process group that every node joins. Only the owner holds its pipe
//!   open. When the pipe closes, the killer kills the group, including itself.
//! - The *remover* deletes the directory. The owner and every node hold its pipe open, so it acts
//!   only when nothing can write there any more.
//!
//! Neither shell is in the owner's process group, so a signal to that group does not stop them.

use std::io::{self, PipeWriter};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::serve::NEW_GROUP;

// A group that loses its parent while one member is paused gets SIGHUP.
const KILLER: &str = "trap '' HUP INT TERM; read -r line; kill -KILL 0";
const REMOVER: &str = "trap '' HUP INT TERM; read -r line; rm -rf -- \"$1\"";

/// The two shells. Dropping this value blocks until the nodes and the directory are gone.
pub(crate) struct Sweeper {
    // The killer must be dropped first, or the remover would wait for ever for living nodes.
    killer: Shell,
    remover: Shell,
}

struct Shell {
    // The pipe is dropped first, because closing it tells the shell to act.
    pipe: PipeWriter,
    process: Awaited,
}

struct Awaited(Child);

impl Sweeper {
    pub fn start(directory: &Path) -> io::Result<Sweeper> {
        let remover = Shell::start(REMOVER, directory)?;
        Ok(Sweeper { killer: Shell::start(KILLER, directory)?, remover })
    }

    /// The process group that a node must join.
    pub fn group(&self) -> i32 {
        self.killer.process.0.id().cast_signed()
    }

    /// A copy of the remover's pipe, which a node must hold open. It is passed as the node's
    /// standard input, which the node never reads.
    pub fn token(&self) -> io::Result<Stdio> {
        Ok(self.remover.pipe.try_clone()?.into())
    }
}

impl Shell {
    fn start(script: &str, directory: &Path) -> io::Result<Shell> {
        let (reader, pipe) = io::pipe()?;
        let mut command = Command::new("/bin/sh");
        command.args(["-c", script, "sweeper"]).arg(directory).process_group(NEW_GROUP);
        command.stdin(reader).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Shell { pipe, process: Awaited(command.spawn()?) })
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        // It can only fail if the process is gone already.
        let _ = self.0.wait();
    }
}
