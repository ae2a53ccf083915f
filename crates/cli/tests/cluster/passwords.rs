//! Which PostgreSQL servers get a binding's password.

use serde_json::json;
use waypoint_local::Postgres;

use crate::databases::sql;
use crate::harness::Cluster;

/// Writes a file in the server's directory, which only the server may read.
fn write_file(postgres: &Postgres, name: &str, text: &str) {
    sql(
        postgres,
        &format!("copy (select regexp_split_to_table('{text}', '\\n')) to program 'cat > {name}'"),
    );
}

#[test]
fn a_password_goes_in_clear_only_to_a_verified_server_unless_tls_is_disabled() {
    let (cluster, mut postgres) = (Cluster::start(1, 1), Postgres::start().unwrap());
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (port, ca) = (postgres.port(), made.cert.pem());
    let bind = |login: &str, query: &str, ca: Option<&str>| {
        let url = format!("postgresql://{login}:a@127.0.0.1:{port}/postgres{query}");
        let line = json!({"place": "depot-0", "postgres": url, "ca": ca});
        cluster.run(&["resource", "bind", "db"], &line.to_string())
    };
    sql(
        &postgres,
        "create user clear superuser password 'a'; create user scram superuser password 'a'",
    );
    let methods = "host all clear 127.0.0.1/32 password\nhost all all 127.0.0.1/32 scram-sha-256";
    write_file(&postgres, "pg_hba.conf", methods);
    postgres.restart().unwrap();
    for query in ["", "?sslmode=allow", "?sslmode=prefer"] {
        bind("clear", query, None).fails(1, "asks for the password in clear");
    }
    bind("clear", "?sslmode=disable", None).succeeds();
    bind("scram", "", None).succeeds();
    bind("scram", "?sslmode=require", None).fails(1, "does not support TLS");
    bind("clear", "?sslmode=disable", Some(&ca)).fails(1, "does not support TLS");

    write_file(&postgres, "server.crt", &ca);
    write_file(&postgres, "server.key", &made.signing_key.serialize_pem());
    sql(&postgres, "alter system set ssl = on");
    postgres.restart().unwrap();
    for query in ["?sslmode=prefer", "?sslmode=require"] {
        bind("clear", query, None).fails(1, "asks for the password in clear");
        bind("scram", query, None).succeeds();
    }
    for query in ["", "?sslmode=verify-full"] {
        bind("clear", query, None).fails(1, "certificate");
        bind("scram", query, None).fails(1, "certificate");
        bind("clear", query, Some(&ca)).succeeds();
    }
}

#[test]
fn the_certificates_that_postgresqls_manual_makes_are_checked_as_psql_does() {
    let (cluster, mut postgres) = (Cluster::start(1, 1), Postgres::start().unwrap());
    let make = "cd data; for it in own root; do \
            openssl req -new -x509 -nodes -out $it.crt -keyout $it.key -subj /CN=localhost; done; \
        openssl req -new -nodes -out request -keyout signed.key -subj /CN=db; \
        sign='openssl x509 -req -in request -CA root.crt -CAkey root.key -CAcreateserial'; \
        echo subjectAltName=DNS:db > names; $sign -out plain.crt; $sign -extfile names -out named.crt; chmod 600 *.key";
    postgres.run("sh", &["-ec", make]).unwrap();
    let [own, root] =
        ["data/own.crt", "data/root.crt"].map(|it| postgres.run("cat", &[it]).unwrap());
    let url = postgres.url();
    let bind = |host: &str, query: &str, ca: Option<&str>| {
        let url = format!("{}?{query}", url.replace("127.0.0.1", host));
        let line = json!({"place": "depot-0", "postgres": url, "ca": ca});
        cluster.run(&["resource", "bind", "db"], &line.to_string())
    };
    let mut serve = |certificate: &str, key: &str, version: &str| {
        let settings = format!(
            "ssl = on\nssl_cert_file = ''{certificate}.crt''\nssl_key_file = ''{key}.key''\nssl_max_protocol_version = ''{version}''"
        );
        write_file(&postgres, "postgresql.auto.conf", &settings);
        postgres.restart().unwrap();
    };
    serve("own", "own", "TLSv1.3");
    bind("localhost", "sslmode=verify-full", Some(&own)).succeeds();
    bind("127.0.0.1", "sslmode=verify-ca", Some(&own)).succeeds();
    bind("localhost", "sslmode=require&channel_binding=require", None).succeeds();
    bind("127.0.0.1", "sslmode=verify-full", Some(&own)).fails(1, "certificate");
    bind("localhost", "sslmode=verify-full", Some(&root)).fails(1, "certificate");
    for version in ["TLSv1.2", "TLSv1.3"] {
        serve("plain", "signed", version);
        bind("localhost", "sslmode=require", None).succeeds();
    }
    serve("named", "signed", "TLSv1.3");
    bind("localhost", "sslmode=verify-ca", Some(&root)).succeeds();
    bind("localhost", "sslmode=verify-full", Some(&root)).fails(1, "certificate");
    bind("localhost", "sslmode=verify-ca", Some(&own)).fails(1, "certificate");
    bind("localhost", "sslmode=verify-ca", None).fails(1, "certificate");
}

#[test]
fn a_common_name_counts_if_there_is_no_other_and_no_issuer_has_constraints() {
    let (cluster, mut postgres) = (Cluster::start(1, 1), Postgres::start().unwrap());
    let make = "cd data; key='-newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes'; \
        limit='nameConstraints=permitted;DNS:shop'; authority=basicConstraints=CA:TRUE; usual=basicConstraints=CA:FALSE; \
        for it in root twin; do openssl req -x509 $key -out $it.crt -keyout $it.key -subj /CN=root; done; \
        openssl req -x509 $key -out narrow.crt -keyout narrow.key -subj /CN=narrow -addext $limit; \
        issue() { name=$1 by=$2 common=$3 days=$4; shift 4; printf '%s\\n' \"$@\" > more; \
            openssl req -new $key -out request -keyout $name.key -subj /CN=$common; \
            openssl x509 -req -in request -CA $by.crt -CAkey $by.key -CAcreateserial -days $days ${1:+-extfile more} | cat - $by.crt > $name.crt; }; \
        issue middle root middle 9 $authority; issue limited root limited 9 $authority $limit; \
        issue first root localhost 9; issue third root localhost 9 $usual; issue below middle localhost 9 $usual; \
        issue named root localhost 9 subjectAltName=DNS:db; issue other root db 9; issue forged twin localhost 9; \
        issue narrow1 narrow localhost 9; issue narrow3 narrow localhost 9 $usual; issue beyond limited localhost 9 $usual; \
        issue client root localhost 9 extendedKeyUsage=clientAuth; chmod 600 *.key; cat root.crt narrow.crt";
    let ca = postgres.run("sh", &["-ec", make]).unwrap();
    let url = format!("{}?sslmode=verify-full", postgres.url().replace("127.0.0.1", "localhost"));
    let line = json!({"place": "depot-0", "postgres": url, "ca": ca}).to_string();
    let good = ["first", "third", "below"];
    for name in good
        .into_iter()
        .chain(["named", "other", "forged", "narrow1", "narrow3", "beyond", "client"])
    {
        let settings =
            format!("ssl = on\nssl_cert_file = ''{name}.crt''\nssl_key_file = ''{name}.key''");
        write_file(&postgres, "postgresql.auto.conf", &settings);
        postgres.restart().unwrap();
        let run = cluster.run(&["resource", "bind", "db"], &line);
        match good.contains(&name) {
            true => drop(run.succeeds()),
            false => drop(run.fails(1, "certificate")),
        }
    }
}
