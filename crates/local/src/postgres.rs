//! A temporary PostgreSQL server, with `fsync` on. Like a throwaway cluster, it leaves nothing, however its owner ends.

use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::time::Duration;

use rustix::process::{Pid, Signal, geteuid, kill_process};

use crate::ports::Ports;
use crate::sweeper::Sweeper;

/// The server refuses to run as root.
const NOBODY: u32 = 65_534;
/// Debian keeps the server's programs here, and not on the path.
const VERSIONS: &str = "/usr/lib/postgresql";
/// This variable names the folder of another version's programs.
const CHOSEN_VERSION: &str = "WAYPOINT_POSTGRES_BIN";
const POLL_INTERVAL: Duration = Duration::from_millis(20);
const SETTINGS: [&str; 4] = [
    "--listen_addresses=127.0.0.1",
    "--unix_socket_directories=",
    "--dynamic_shared_memory_type=mmap",
    "--max_connections=300",
];

pub struct Postgres {
    server: Option<Child>,
    directory: PathBuf,
    password: String,
    sweeper: Sweeper,
    ports: Ports,
}

impl Postgres {
    pub fn start() -> io::Result<Postgres> {
        let directory = tempfile::Builder::new().prefix("waypoint-postgres-").tempdir()?.keep();
        let (sweeper, ports) =
            (Sweeper::start(&directory)?, Ports::claim(1).map_err(io::Error::other)?);
        let mut bits = [0; 16];
        File::open("/dev/urandom")?.read_exact(&mut bits)?;
        let password = format!("{:x}", u128::from_le_bytes(bits));
        fs::set_permissions(&directory, std::os::unix::fs::PermissionsExt::from_mode(0o700))?;
        fs::write(directory.join("password"), &password)?;
        for path in
            [directory.join("password"), directory.clone()].iter().filter(|_| geteuid().is_root())
        {
            std::os::unix::fs::chown(path, Some(NOBODY), Some(NOBODY))?;
        }
        let mut postgres = Postgres { server: None, directory, password, sweeper, ports };
        let options = [
            "-Ddata",
            "-Upostgres",
            "--pwfile=password",
            "-Ascram-sha-256",
            "-EUTF8",
            "--no-locale",
            "--no-sync",
        ];
        postgres.run("initdb", &options)?;
        postgres.restart()?;
        Ok(postgres)
    }

    pub fn port(&self) -> u16 {
        self.ports.first
    }

    /// That of the superuser.
    pub fn url(&self) -> String {
        format!("postgresql://postgres:{}@127.0.0.1:{}/postgres", self.password, self.port())
    }

    /// Runs one of PostgreSQL's programs, such as `psql`, against this server. Returns its output.
    pub fn run(&self, program: &str, arguments: &[&str]) -> io::Result<String> {
        let failed = |why| io::Error::other(format!("PostgreSQL's {program} has failed: {why}"));
        let output =
            self.command(program).args(arguments).output().map_err(|it| failed(it.to_string()))?;
        match output.status.success() {
            true => Ok(String::from_utf8_lossy(&output.stdout).into_owned()),
            false => Err(failed(String::from_utf8_lossy(&output.stderr).into_owned())),
        }
    }

    /// Ends the server at once, with no checkpoint.
    pub fn crash(&mut self) -> io::Result<()> {
        let Some(mut server) = self.server.take() else { return Ok(()) };
        kill_process(Pid::from_child(&server), Signal::QUIT)?;
        server.wait().map(drop)
    }

    /// Crashes the server if it runs, and returns once it serves again.
    pub fn restart(&mut self) -> io::Result<()> {
        self.crash()?;
        let (mut command, log) = (self.command("postgres"), self.directory.join("log"));
        command.arg("-Ddata").args(SETTINGS).process_group(self.sweeper.group());
        let mut server =
            command.stdin(self.sweeper.token()?).stderr(File::create(&log)?).spawn()?;
        while self.run("pg_isready", &[]).is_err() {
            if server.try_wait()?.is_some() {
                return Err(io::Error::other(fs::read_to_string(log)?));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        self.server = Some(server);
        Ok(())
    }

    fn command(&self, program: &str) -> Command {
        let versions = fs::read_dir(VERSIONS).into_iter().flatten().flatten();
        let installed =
            versions.map(|it| it.path().join("bin").join(program)).filter(|it| it.exists());
        let chosen = std::env::var_os(CHOSEN_VERSION).map(|it| PathBuf::from(it).join(program));
        let chosen = chosen.filter(|it| it.exists() || program == "initdb");
        let mut command =
            Command::new(chosen.or(installed.max()).unwrap_or_else(|| program.into()));
        command.current_dir(&self.directory).env("PGPORT", self.port().to_string());
        command.envs([
            ("PGHOST", "127.0.0.1"),
            ("PGUSER", "postgres"),
            ("PGPASSWORD", &self.password),
        ]);
        if geteuid().is_root() {
            command.uid(NOBODY).gid(NOBODY);
        }
        command
    }
}

impl Drop for Postgres {
    /// A server that the sweeper has to kill cannot free its shared memory.
    fn drop(&mut self) {
        let _ = self.crash();
    }
}
