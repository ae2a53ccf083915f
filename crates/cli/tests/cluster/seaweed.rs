//! A real S3 server on loopback, SeaweedFS, and a line to it that can fail.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::{Child, Command};
use std::sync::{Arc, Mutex};
use std::thread::spawn;

use serde_json::{Value, json};
use tempfile::TempDir;
use waypoint_local::Ports;

use crate::harness::{text, wait_until};

pub const SECRET_KEY: &str = "a-secret-that-no-file-may-hold";
const KEY_ID: &str = "tester";
/// Each has a port for HTTP, and the next for gRPC.
const PARTS: [&str; 4] = ["master", "volume", "filer", "s3"];

/// It has the bucket `depots`.
pub struct Seaweed {
    server: Child,
    ports: Ports,
    directory: TempDir,
}

impl Seaweed {
    pub fn start() -> Seaweed {
        let (ports, directory) = (Ports::claim(PARTS.len()).unwrap(), TempDir::new().unwrap());
        let (keys, root) = (directory.path().join("keys.json"), text(directory.path()));
        let identity = json!({
            "name": KEY_ID,
            "credentials": [{"accessKey": KEY_ID, "secretKey": SECRET_KEY}],
            "actions": ["Admin", "Read", "Write", "List"],
        });
        fs::write(&keys, json!({"identities": [identity]}).to_string()).unwrap();
        let mut command = Command::new("weed");
        command.args([&format!("-logdir={root}"), "server", &format!("-dir={root}")]);
        command.args(["-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-s3.ip.bind=127.0.0.1"]);
        command.args(["-master.telemetry=false", "-master.peers=none", "-s3.port.iceberg=0"]);
        command.args(["-master.volumeSizeLimitMB=256", "-volume.max=64", "-volume.minFreeSpace=0"]);
        command.args(["-filer", "-s3", &format!("-s3.config={}", text(&keys))]);
        command.args(["filer", "s3"].map(|it| format!("-{it}.localSocket={root}/{it}.sock")));
        for (part, port) in PARTS.iter().zip((ports.first..).step_by(2)) {
            command.arg(format!("-{part}.port={port}"));
            command.arg(format!("-{part}.port.grpc={}", port + 1));
        }
        let log = File::create(directory.path().join("log")).unwrap();
        command.current_dir(root).stdout(log.try_clone().unwrap()).stderr(log);
        let server = command.spawn().expect("`.ci/tools DIR weed` gets it");
        let seaweed = Seaweed { server, ports, directory };
        wait_until("the store takes a file", || seaweed.ask("PUT", "first", b"1").is_some());
        wait_until("it speaks S3", || TcpStream::connect(("127.0.0.1", seaweed.port())).is_ok());
        seaweed
    }

    pub fn port(&self) -> u16 {
        self.ports.first + 6
    }

    /// Uses the server's own interface to its files, and so none of the code under test.
    fn ask(&self, method: &str, key: &str, body: &[u8]) -> Option<Vec<u8>> {
        let mut filer = TcpStream::connect(("127.0.0.1", self.ports.first + 4)).ok()?;
        let head = format!(
            "{method} /buckets/depots/{key} HTTP/1.0\r\nAccept: application/json\r\nContent-Length: {}\r\n\r\n",
            body.len()
        );
        filer.write_all(&[head.as_bytes(), body].concat()).ok()?;
        let mut answer = Vec::new();
        // After a delete, it keeps the connection open.
        let length = if method == "DELETE" { "HTTP/1.0 204".len() as u64 } else { u64::MAX };
        filer.take(length).read_to_end(&mut answer).ok()?;
        let start = answer.windows(4).position(|it| it == b"\r\n\r\n")? + 4;
        answer.starts_with(b"HTTP/1.0 2").then(|| answer.split_off(start))
    }

    pub fn get(&self, key: &str) -> Vec<u8> {
        self.ask("GET", key, b"").expect(key)
    }

    /// `None` deletes the object.
    pub fn set(&self, key: &str, bytes: Option<&[u8]>) {
        self.ask("DELETE", key, b"");
        bytes.inspect(|bytes| drop(self.ask("PUT", key, bytes).expect(key)));
    }

    /// The keys of all objects below the folder.
    pub fn keys(&self, folder: &str) -> Vec<String> {
        let Some(listing) = self.ask("GET", &format!("{folder}/"), b"") else { return Vec::new() };
        let listing: Value = serde_json::from_slice(&listing).unwrap();
        let keys_of = |entry: &Value| {
            let key = entry["FullPath"].as_str().unwrap().trim_start_matches("/buckets/depots/");
            let is_folder = entry["Mode"].as_u64().unwrap() >> 31 == 1;
            if is_folder { self.keys(key) } else { vec![key.to_owned()] }
        };
        listing["Entries"].as_array().into_iter().flatten().flat_map(keys_of).collect()
    }
}

impl Drop for Seaweed {
    fn drop(&mut self) {
        let _ = self.server.kill();
        let _ = self.server.wait();
        for (part, port) in PARTS.iter().zip((self.ports.first + 1..).step_by(2)) {
            let _ = fs::remove_file(format!("/tmp/seaweedfs-{part}-grpc-{port}.sock"));
        }
        if std::thread::panicking() {
            eprintln!("{}", fs::read_to_string(self.directory.path().join("log")).unwrap());
        }
    }
}

/// Gives a command the keys for the store at this port of loopback.
pub fn with_store(mut command: Command, port: u16) -> Command {
    command.env_remove("AWS_SESSION_TOKEN").env_remove("AWS_REGION").envs([
        ("AWS_ACCESS_KEY_ID", KEY_ID),
        ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
        ("AWS_ENDPOINT_URL", &format!("http://127.0.0.1:{port}")),
        ("AWS_ALLOW_HTTP", "true"),
    ]);
    command
}

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    /// Once so many more bytes have passed, every connection is cut, and every new request gets 503.
    OutageAfter(usize),
    /// Each write takes effect, but the answer to its first try is lost.
    LostAnswers,
    /// Each connection carries about 50 KB a second.
    Slow,
}

#[derive(Default)]
struct LineState {
    fault: Option<Fault>,
    writes_seen: Vec<String>,
}

/// A proxy before the store.
pub struct Line {
    pub port: u16,
    state: Arc<Mutex<LineState>>,
}

impl Line {
    pub fn to(store: &Seaweed) -> Line {
        let (listener, to) = (TcpListener::bind("127.0.0.1:0").unwrap(), store.port());
        let line = Line { port: listener.local_addr().unwrap().port(), state: Arc::default() };
        let state = line.state.clone();
        spawn(move || {
            for client in listener.incoming().flatten() {
                let state = state.clone();
                spawn(move || carry(client, to, &state));
            }
        });
        line
    }

    pub fn set(&self, fault: Option<Fault>) {
        self.state.lock().unwrap().fault = fault;
    }

    pub fn answers_lost(&self) -> Vec<String> {
        self.state.lock().unwrap().writes_seen.clone()
    }
}

/// Carries one request, and tells the client to close the connection after it.
fn carry(mut client: TcpStream, port: u16, state: &Mutex<LineState>) -> io::Result<()> {
    let mut head = String::new();
    while !head.ends_with("\r\n\r\n") {
        let mut byte = [0];
        client.read_exact(&mut byte)?;
        head.push(byte[0].into());
    }
    let request = head.lines().next().unwrap().to_owned();
    let loses_answer = match &mut *state.lock().unwrap() {
        LineState { fault: Some(Fault::OutageAfter(0)), .. } => {
            return client.write_all(b"HTTP/1.0 503 Slow Down\r\nContent-Length: 0\r\n\r\n");
        }
        LineState { fault: Some(Fault::LostAnswers), writes_seen }
            if request.starts_with('P') && !writes_seen.contains(&request) =>
        {
            writes_seen.push(request);
            true
        }
        _ => false,
    };
    let mut store = TcpStream::connect(("127.0.0.1", port))?;
    store.write_all(head.replacen("\r\n", "\r\nConnection: close\r\n", 1).as_bytes())?;
    std::thread::scope(|scope| {
        scope.spawn(|| pour(&client, &store, state));
        if loses_answer {
            let _ = io::copy(&mut &store, &mut io::sink());
            return client.shutdown(Shutdown::Both);
        }
        pour(&store, &client, state)
    })
}

fn pour(mut from: &TcpStream, mut to: &TcpStream, state: &Mutex<LineState>) -> io::Result<()> {
    let mut buffer = vec![0; 1 << 16];
    while let Ok(count @ 1..) = from.read(&mut buffer) {
        if let Some(Fault::OutageAfter(left)) = &mut state.lock().unwrap().fault {
            *left = left.saturating_sub(count);
            if *left == 0 {
                break;
            }
        }
        if matches!(state.lock().unwrap().fault, Some(Fault::Slow)) {
            std::thread::sleep(std::time::Duration::from_micros(20 * count as u64));
        }
        if to.write_all(&buffer[..count]).is_err() {
            break;
        }
    }
    to.shutdown(Shutdown::Both)
}
