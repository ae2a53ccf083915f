//! Clears a throwaway cluster away, however its owner ends.
//!
//! A process that is killed runs no destructors, but the kernel still closes its pipes. So two
//! shells each wait for the end of a pipe that nobody writes to:
//!
//! - The *killer* leads the process group that every node joins. Only the owner holds its pipe, and
//!   at the end of that it kills the group, itself included.
//! - The *remover's* pipe is held by the owner and by every node. So it removes the directory only
//!   when nothing can write there any more.
//!
//! Neither is in the owner's process group, so a signal to that does not stop them.

use std::io::{self, PipeWriter};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use crate::serve::NEW_GROUP;

// A group that loses its parent while one member is paused gets SIGHUP.
const KILLER: &str = "trap '' HUP INT TERM; read -r line; kill -KILL 0";
const REMOVER: &str = "trap '' HUP INT TERM; read -r line; rm -rf -- \"$1\"";

/// Dropping it returns when the nodes and the directory are gone.
pub(crate) struct Sweeper {
    // Fields are dropped in this order, and the remover would wait for ever for living nodes.
    killer: Shell,
    remover: Shell,
}

struct Shell {
    // Dropped first, which is the shell's cue.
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

    /// What a node must hold open. It never reads its standard input, so that is where this goes.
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
