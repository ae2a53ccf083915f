//! Every route of the OpenAPI document, with every kind of token.

use std::time::{Duration, UNIX_EPOCH};

use serde_json::{Value, json};
use waypoint_client::Client;
use waypoint_client::api::{Grant, Role};

use crate::raw::{Caller, parse};
use crate::start;

const OPEN: &str = "probe_liveness probe_readiness list_removed_nodes prove_token";
/// Each operation, under the roles that may use it besides the operator. This is the manual's view, and not the server's list.
const ROLES: [(&[Role], &str); 5] = [
    (&[Role::Owner, Role::Reader, Role::Metrics], "get_health"),
    (&[Role::Metrics], "get_metrics"),
    (
        &[Role::Owner, Role::Reader],
        "await_ready dump_table follow_launch get_condition get_identity get_map get_openapi get_row \
         get_schedule list_schedules \
         end_session inspect_launch issue_onward_passes issue_pass list_batches list_failures list_homes list_launchers list_resources list_stuck \
         get_history list_launches \
         list_tables redeem_pass scan_table settle_launchers stream_pages stream_results transact",
    ),
    (
        &[Role::Owner],
        "cancel_batch cancel_launch close_launchers compile_source compile_sources delete_row forget_batch \
         launch name_batch open_session put_row report_launcher retry_batch send upload_program \
         delete_schedule pause_schedule resume_schedule run_schedule set_schedule",
    ),
    (
        &[],
        "accept_loss add_node add_place begin_backup bind_resource create_table declare_lost drop_table \
         end_backup finalize_upgrade finish_loading found get_overview get_status get_usage grant_token \
         list_halts list_tokens load_piece load_program read_audit_log read_backup read_backup_program \
         remove_node renew_backup resume resume_resource retire_place revoke_token set_capacity \
         table_generation unbind_resource",
    ),
];
const TABLE: &str = "places/depot-0/tables/inventory";

struct Route {
    id: String,
    method: String,
    path: String,
}

impl Route {
    fn all() -> Vec<Route> {
        let document = parse(include_str!("../../../../docs/openapi.json"));
        assert_eq!(document["paths"], parse(waypoint_server::openapi_document())["paths"]);
        let mut routes = Vec::new();
        for (template, item) in document["paths"].as_object().unwrap() {
            let path = Vec::from_iter(template.split('/').map(fill)).join("/");
            for (method, operation) in item.as_object().unwrap() {
                let id = operation["operationId"].as_str().unwrap().to_owned();
                routes.push(Route { id, method: method.to_uppercase(), path: path.clone() });
            }
        }
        routes
    }

    fn is_in(&self, ids: &str) -> bool {
        ids.split(' ').any(|id| id == self.id)
    }

    fn admits(&self, role: Role) -> bool {
        let roles = ROLES.iter().find(|(_, ids)| self.is_in(ids));
        assert!(roles.is_some() || self.is_in(OPEN), "say in ROLES who may use {}", self.id);
        role == Role::Operator || roles.is_none_or(|(roles, _)| roles.contains(&role))
    }

    fn call(&self, caller: &Caller) -> (u16, String) {
        let body = match &*self.id {
            "transact" => r#"{"operations": [{"get": {"key": "k"}}]}"#,
            "stream_pages" => r#"{"cursors": [{"home": "depot-0", "from": 0}]}"#,
            "settle_launchers" => "{}",
            "put_row" => "2",
            _ => "",
        };
        caller.call_at("HTTP/1.1", &self.method, &self.path, body)
    }
}

/// The names in a path are those of what [`give_work`] makes.
fn fill(segment: &str) -> &str {
    match segment {
        "{batch}" => "b",
        "{id}" => "done",
        "{place}" => "depot-0",
        "{table}" => "inventory",
        "{key}" => "k",
        _ if segment.starts_with('{') => "x",
        _ => segment,
    }
}

async fn admit(client: &Client, operator: &Caller, role: Role, expires_at: Option<u64>) -> Caller {
    let grant = Grant { owner: "ann".to_owned(), role, expires_at, ..Grant::default() };
    let token = client.draw_token(&grant).unwrap();
    client.grant_token(&token, &grant).await.unwrap();
    Caller { token: token.expose().to_owned(), address: operator.address.clone() }
}

fn bearer(caller: &Caller, route: &str) -> Caller {
    let token = parse(&caller.ok("POST", route, ""))["token"].as_str().unwrap().to_owned();
    Caller { token, address: caller.address.clone() }
}

fn revoke(operator: &Caller, caller: &Caller) {
    let hash = waypoint_config::Token::parse(&caller.token).unwrap().hash_text();
    operator.ok("DELETE", &format!("tokens/{hash}"), "");
}

fn give_work(owner: &Caller) {
    let source = "from waypoint import receive\ndef main(waits):\n    return waits and receive()\n";
    let program = parse(&owner.ok("POST", "sources/a.py", source))["program"].take();
    let launch = |id, waits| json!({"id": id, "place": "depot-0", "args": [waits]});
    for launch in [launch("waiting", true), launch("done", false)] {
        let request = json!({"program": program, "launches": [launch]});
        owner.ok("POST", "batches/b/launches", &request.to_string());
    }
    owner.ok("PUT", "schedules/x", &json!({"program": program, "cron": "0 0 29 2 *"}).to_string());
    owner.ok("PUT", &format!("{TABLE}/k"), "1");
    owner.ok("GET", "batches/b/launches/done", "");
}

fn look_at_everything(operator: &Caller) -> Vec<String> {
    let views = ["map?current=true", "tokens", "resources", "schedules", TABLE];
    let of_batch = ["results", "launchers", "failures"].map(|it| format!("batches/@ann%2Fb/{it}"));
    let paths = views.into_iter().chain(of_batch.iter().map(String::as_str));
    paths.map(|path| operator.ok("GET", path, "")).collect()
}

#[tokio::test]
async fn every_route_admits_only_its_roles_and_a_reader_changes_nothing() {
    let (cluster, client) = start(1, 1).await;
    let (operator, routes) = (Caller::new(cluster.directory()), Route::all());
    let roles = [Role::Reader, Role::Metrics, Role::Owner, Role::Operator];
    let owner = admit(&client, &operator, Role::Owner, None).await;
    give_work(&owner);
    let (mut valid, mut ended) = (Vec::new(), Vec::new());
    for role in roles {
        let soon = UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
        let revoked = admit(&client, &operator, role, None).await;
        revoke(&operator, &revoked);
        ended.extend([revoked, admit(&client, &operator, role, Some(soon)).await]);
        valid.push((role, admit(&client, &operator, role, None).await));
    }
    tokio::time::sleep(Duration::from_secs(2)).await;
    ended.push(Caller { token: "wrong".to_owned(), address: operator.address.clone() });

    let before = look_at_everything(&operator);
    let mut once = parse(&owner.ok("POST", "places/depot-0/sessions", ""));
    once["number"] = json!(1);
    let write = |operation: Value| json!({"operations": [{"get": {"key": "k"}}, operation]});
    for transaction in [
        write(json!({"put": {"key": "k", "value": 2}})),
        write(json!({"add": {"key": "k", "amount": 1}})),
        write(json!({"delete": {"key": "k"}})),
        json!({"operations": [], "once": once}),
    ] {
        assert_eq!(valid[0].1.refused("POST", TABLE, &transaction.to_string()), "403 forbidden");
    }
    for route in &routes {
        for (status, body) in ended.iter().map(|caller| route.call(caller)) {
            assert_eq!(status == 401, !route.is_in(OPEN), "{}: {body}", route.id);
        }
    }
    for (role, caller) in valid {
        let only_reads = matches!(role, Role::Reader | Role::Metrics);
        for route in &routes {
            let (status, body) = route.call(&caller);
            let is_right = match route.admits(role) {
                false => status == 403,
                true if only_reads && !route.is_in(OPEN) => status == 200,
                true => status != 401 && status != 403,
            };
            assert!(is_right, "{role:?} got {status} from {}: {body}", route.id);
        }
        if only_reads {
            assert_eq!(look_at_everything(&operator), before, "{role:?}");
        }
    }
}

#[tokio::test]
async fn a_link_s_pass_gives_a_session_once_and_all_end_with_their_token() {
    let (cluster, client) = start(1, 1).await;
    let operator = Caller::new(cluster.directory());
    assert!(!client.console_link().await.unwrap().unwrap().contains(&operator.token));
    let soon = UNIX_EPOCH.elapsed().unwrap().as_secs() + 5;
    let brief = bearer(&admit(&client, &operator, Role::Owner, Some(soon)).await, "passes/redeem");
    let reader = admit(&client, &operator, Role::Reader, None).await;
    let passes = Vec::from_iter((0..17).map(|_| bearer(&reader, "passes")));
    let [oldest, used, unused, ..] = &passes[..] else { unreachable!() };
    let (session, left) = (bearer(used, "passes/redeem"), bearer(&reader, "passes/redeem"));
    assert!(session.token.starts_with("pass-") && session.ok("GET", "me", "").contains("ann"));
    for pass in [oldest, used, &session] {
        assert_eq!(pass.refused("POST", "passes/redeem", ""), "401 unauthorized");
    }
    left.ok("POST", "passes/end", "");
    assert_eq!(left.refused("GET", "me", ""), "401 unauthorized");
    assert_eq!(unused.refused("PUT", &format!("{TABLE}/k"), "1"), "403 forbidden");
    assert_eq!(session.refused("POST", "batches/b/cancel", ""), "403 forbidden");
    revoke(&operator, &reader);
    tokio::time::sleep(Duration::from_secs(soon).saturating_sub(UNIX_EPOCH.elapsed().unwrap()))
        .await;
    assert_eq!(unused.refused("POST", "passes/redeem", ""), "401 unauthorized");
    for pass in [session, brief] {
        assert_eq!(pass.refused("GET", "me", ""), "401 unauthorized");
    }
}

#[tokio::test]
async fn even_the_operator_s_pass_opens_only_the_console_s_routes() {
    const CONSOLE: &str = "cancel_batch cancel_launch end_session get_identity get_map get_overview inspect_launch \
        get_history list_launches \
        issue_onward_passes list_batches list_failures list_schedules list_stuck redeem_pass retry_batch stream_results";
    let (cluster, _client) = start(1, 1).await;
    let operator = Caller::new(cluster.directory());
    let hash = waypoint_config::Token::parse(&operator.token).unwrap().hash_text();
    for route in Route::all().iter().filter(|route| !route.is_in(OPEN)) {
        for issuer in ["passes", "passes/redeem"] {
            let (status, body) = route.call(&bearer(&operator, issuer));
            assert_eq!(status != 403, route.is_in(CONSOLE), "{}: {body}", route.id);
            assert!(!body.contains(&operator.token) && !body.contains(&hash), "{}", route.id);
        }
    }
}
