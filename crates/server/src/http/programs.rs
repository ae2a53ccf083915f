//! Uploads a program to this node, compiled or as source. Other nodes fetch it when they need it.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::Path;
use base64::prelude::{BASE64_STANDARD, Engine};
use tokio::sync::oneshot;
use tokio::time::{Duration, Instant, sleep};
use waypoint_api::{
    Code, Compiled, Problem, SourceDirectory, SourceFiles, Upload, Uploaded, check_name,
};
use waypoint_compiler::{BuildError, Built, SentDirectory, Sources};
use waypoint_machine::{BUDGET_EXCEEDED, Budget, Manifest, Module, Program, ProgramHash};
use waypoint_node::{Request, Response};
use waypoint_place::{PlaceId, VERSION_16, unmetered_time};

use super::body::{Payload, check_count, in_proportion, json, on_a_thread};
use super::budgets;
use super::caller::{Caller, check_seal};
use super::gateway::{Call, unexpected};
use super::guard::Answered;
use super::openapi::SourceText;
use super::uploads::Size;
use crate::backstop::{OPERATOR, Stop, isolate_within};
use crate::memory_limit::build_bytes_max;

const CODE_PAUSE: Duration = Duration::from_millis(10);
/// Nodes that lack a program do not say so, and only time tells that none has it.
const SEARCH_TIME: Duration = Duration::from_secs(2);

/// Give this node a compiled program.
#[utoipa::path(post, path = "/v1/programs", operation_id = "upload_program",
    tag = "programs", request_body = Upload, responses((status = OK, body = Uploaded)))]
pub async fn upload(call: Call, mut payload: Payload) -> Answered {
    let size = payload.bytes.len();
    let Upload { modules } = payload.parse().await?;
    check_count("modules", modules.len())?;
    let modules = in_proportion(size, move || modules.iter().map(|text| decode(text)).collect());
    let modules: Vec<Module> = modules.await?;
    // Linking runs no top level, and the operator is trusted not to forge a module.
    if call.caller.owner().is_some() {
        let modules = modules.clone();
        let turn = call.gateway.linker.clone().acquire_owned().await;
        let caller = call.caller.clone();
        on_a_thread(move || {
            let _turn = turn;
            try_in_isolation(&caller, size, build_bytes_max(), None, || Program::link(&modules))
        })
        .await?;
    }
    store(&call, modules).await
}

/// Compile a program of one file, and run its top level.
///
/// The node keeps it for a minute after its last use.
#[utoipa::path(post, path = "/v1/sources/{file}", operation_id = "compile_source",
    tag = "programs", request_body(content = SourceText, content_type = "application/octet-stream"),
    responses((status = OK, body = Uploaded)))]
pub async fn compile(call: Call, Path(file): Path<String>, payload: Payload) -> Answered {
    check_name("a file's name", &file)?;
    let size = payload.bytes.len();
    let bytes = payload.bytes.clone();
    let reading = in_proportion(size, move || {
        Ok(Sources::single(&file, str::from_utf8(&bytes).map_err(invalid)?))
    });
    let modules = build(&call, size, Budget::default(), reading.await?).await?;
    drop(payload);
    store(&call, modules).await
}

/// Compile a program of several files, and run their top levels.
///
/// The node keeps it for a minute after its last use.
#[utoipa::path(post, path = "/v1/sources", operation_id = "compile_sources",
    tag = "programs", request_body = SourceFiles, responses((status = OK, body = Compiled)))]
pub async fn compile_files(call: Call, mut payload: Payload) -> Answered {
    let size = payload.bytes.len();
    let SourceFiles { main, files, beside, import_paths, searches, limits } =
        payload.parse().await?;
    check_count("files", files.len())?;
    files.keys().chain([&main]).try_for_each(|file| check_name("a file's name", file))?;
    check_count("import paths", import_paths.len())?;
    let receiving = in_proportion(size, move || {
        let others = import_paths.into_iter().map(|other| receive(BTreeMap::new(), other));
        std::iter::once(receive(files, beside)).chain(others).collect()
    });
    let directories: Vec<SentDirectory> = receiving.await?;
    let own = directories[0].clone().with_searches(searches);
    let sources = Sources::sent(&main, own, &directories[1..]);
    let budget = budgets::of_build(limits, call.caller.owner());
    let modules = build(&call, size, budget, sources).await;
    let wanted: Vec<Vec<String>> = directories.iter().map(SentDirectory::wanted).collect();
    let searches = directories[0].wanted_searches();
    if wanted.iter().chain([&searches]).any(|paths| !paths.is_empty()) {
        return Ok(json(&Compiled::Incomplete { wanted, searches }));
    }
    store(&call, modules?).await
}

fn receive(
    texts: BTreeMap<String, String>,
    SourceDirectory { contents, unsent }: SourceDirectory,
) -> Result<SentDirectory, Problem> {
    let texts = texts.into_iter().map(|(path, text)| Ok((path, text.into_bytes())));
    let decode =
        |(path, text)| Ok((path, BASE64_STANDARD.decode::<String>(text).map_err(invalid)?));
    let files = contents.into_iter().map(decode).chain(texts).collect::<Result<_, Problem>>()?;
    Ok(SentDirectory::new(files, unsent.into_iter().collect()))
}

/// Tries the default budget first, so that only the programs that need more wait for each other.
async fn build(
    call: &Call,
    size_bytes: usize,
    budget: Budget,
    sources: Sources,
) -> Result<Vec<Module>, Problem> {
    let sources = Arc::new(sources.with_older_nodes(call.directory().cluster_version < VERSION_16));
    let build_within = |budget| build_within(call, size_bytes, budget, sources.clone());
    let mut built = build_within(Budget::default()).await?;
    let may_need_more = match &built {
        Err(BuildError::Failed { failure, .. }) => failure.kind == BUDGET_EXCEEDED,
        Err(other) => matches!(other, BuildError::Module(_)),
        Ok(built) => built.has_run_out,
    };
    if may_need_more && budget != Budget::default() {
        match build_within(budget).await {
            // The node cannot spare the memory, and the module that wants it may never be imported.
            Err(problem) if problem.code == Code::Invalid && built.is_ok() => {}
            larger => built = larger?,
        }
    }
    Ok(built.map_err(invalid)?.modules)
}

async fn build_within(
    call: &Call,
    size_bytes: usize,
    budget: Budget,
    sources: Arc<Sources>,
) -> Result<Result<Built, BuildError>, Problem> {
    let (size, compiler) = match budget == Budget::default() {
        true => (Size::Ordinary, &call.gateway.compiler),
        false => (Size::Large, &call.gateway.large_compiler),
    };
    let own_turn = call.gateway.uploads.take_turn(&call.caller, size).await;
    let turn = (own_turn, compiler.clone().acquire_owned().await);
    let (caller, bytes_max) = (call.caller.clone(), size.bytes_max(call.caller.owner().is_some()));
    // A large budget may never run out, so such a build stops when its client goes away.
    let (channel, _while_awaited) = oneshot::channel::<()>();
    on_a_thread(move || {
        let (_turn, is_abandoned) = (turn, || channel.is_closed());
        let stop: Stop<'_> = (size == Size::Large).then_some(&is_abandoned);
        let build = || waypoint_compiler::build(&sources, budget);
        try_in_isolation(&caller, size_bytes, bytes_max, stop, || {
            build().map(|it| Program::link(&it.modules))
        })?;
        Ok(build())
    })
    .await
}

/// Tries the work in a child process, and refuses the program if it hangs or crashes there.
/// Building and linking are deterministic. So if they finish in the child, they are also safe on
/// this node, on nodes that fetch the program, and at every later start.
fn try_in_isolation<T>(
    caller: &Caller,
    size_bytes: usize,
    bytes_max: u64,
    stop: Stop<'_>,
    work: impl FnOnce() -> T,
) -> Result<(), Problem> {
    let verdict = isolate_within(bytes_max, stop, unmetered_time(size_bytes), work).map_err(|error| {
        if error.kind() == ErrorKind::OutOfMemory {
            return invalid(format!(
                "building the program takes more than the {} MiB of memory that the node can spare",
                bytes_max >> 20
            ));
        }
        Problem::new(Code::Unavailable, format!("the node could not try the program: {error}"))
    })?;
    let Some(fault) = verdict else { return Ok(()) };
    let owner = caller.owner().map_or(OPERATOR, |owner| &owner.name);
    tracing::error!(
        event = "program_blamed",
        owner,
        "building a program {fault}, so it is refused"
    );
    Err(invalid(format!(
        "building the program and running its top level {fault}. This is a bug in Waypoint: please \
         report it with the program"
    )))
}

/// Returns the name by which the caller launches a program: its hash, followed by a seal for an
/// owner. Failure reports show source code, so whoever can launch a program can read it. Knowing
/// the hash alone must therefore not be enough.
pub(super) fn name(call: &Call, program: ProgramHash) -> String {
    let hash = blake3::Hash::from(program.0);
    call.program_seal(&program.0).map_or_else(|| hash.to_string(), |seal| format!("{hash}-{seal}"))
}

impl Call {
    pub async fn linked_program(
        &self,
        hash: ProgramHash,
        from: PlaceId,
    ) -> Result<Arc<Program>, Problem> {
        let modules = self.fetch_program(hash, from).await?;
        let linking = on_a_thread(move || {
            let modules: Result<Vec<_>, _> = modules.into_iter().map(Module::from_bytes).collect();
            let linked = modules.ok().and_then(|modules| Program::link(&modules).ok());
            linked.ok_or_else(|| Problem::new(Code::Internal, "the launch's code does not link"))
        });
        linking.await.map(Arc::new)
    }

    /// Makes sure that this node has a program. Behind a load balancer, another may have got the upload.
    pub async fn find_program(&self, program: ProgramHash) -> Result<(), Problem> {
        let deadline = Instant::now() + SEARCH_TIME.min(self.timeout / 4);
        loop {
            match self.gateway.node.request(Request::FindProgram(program)).await {
                Response::UnknownProgram(_) if Instant::now() < deadline => sleep(CODE_PAUSE).await,
                Response::UnknownProgram(_) => {
                    let message =
                        format!("{} does not have the program {program}", self.gateway.me);
                    return Err(Problem::new(Code::UnknownProgram, message));
                }
                _ => return Ok(()),
            }
        }
    }

    /// A program's modules. If this node lacks them, it fetches them from the place's replicas.
    pub async fn fetch_program(
        &self,
        program: ProgramHash,
        from: PlaceId,
    ) -> Result<Vec<Bytes>, Problem> {
        let deadline = Instant::now() + self.timeout;
        loop {
            match self.gateway.node.request(Request::GetProgram { program, from }).await {
                Response::Program(modules) => return Ok(modules),
                _ if Instant::now() < deadline => sleep(CODE_PAUSE).await,
                _ => {
                    let message = format!("{} could not fetch the launch's code", self.gateway.me);
                    return Err(Problem::new(Code::Unavailable, message));
                }
            }
        }
    }
}

pub fn parse_name(call: &Call, text: &str) -> Result<ProgramHash, Problem> {
    let (hash, seal) = text.split_once('-').unwrap_or((text, ""));
    let hash = blake3::Hash::from_hex(hash);
    let hash = hash.map_err(|_| invalid("`program` must be what an upload gave"))?;
    check_seal("program", call.program_seal(hash.as_bytes()), seal.parse().ok())?;
    Ok(ProgramHash(hash.into()))
}

pub async fn store(call: &Call, modules: Vec<Module>) -> Answered {
    call.gateway.uploads.admit(&call.caller, &modules)?;
    let manifest = Manifest { modules: modules.iter().map(Module::hash).collect() };
    let modules = modules.iter().map(|module| module.bytes().clone()).collect();
    match call.gateway.node.request(Request::PutProgram { manifest, modules }).await {
        Response::ProgramStored { program, has_main } => {
            Ok(json(&Uploaded { program: name(call, program), has_main }))
        }
        Response::InvalidProgram(reason) => Err(invalid(reason).into()),
        Response::NoRoomForProgram => {
            let message = "the node has no room for this program beside those that are in use: make its \
                           top-level data smaller, or let the launches of other programs end and forget them";
            Err(Problem::new(Code::Busy, message).into())
        }
        Response::DiskFull => Err(super::gateway::disk_full().into()),
        Response::DiskHung => Err(super::gateway::disk_hung().into()),
        // These responses mean that the node is stopping, or has too many requests.
        Response::Unreachable | Response::Reply(_) => {
            Err(Problem::new(Code::Unavailable, "the node cannot take a program now").into())
        }
        _ => Err(unexpected().into()),
    }
}

fn decode(text: &str) -> Result<Module, Problem> {
    let bytes = BASE64_STANDARD.decode(text).map_err(invalid)?;
    Module::from_bytes(Bytes::from(bytes)).map_err(invalid)
}

fn invalid(reason: impl ToString) -> Problem {
    Problem::new(Code::Invalid, reason.to_string())
}
