//! Responses that are compressed, or that name an odd charset.

use std::io::Write;

use serde_json::json;

use crate::responses::{cluster_of, number_asked, results, serve};

/// What an agent makes of each of these headers and bodies.
fn read(replies: Vec<(String, Vec<u8>)>, expression: &str) -> Vec<serde_json::Value> {
    let count = replies.len();
    let cluster = cluster_of(serve(move |mut stream| {
        let (headers, body) = &replies[number_asked(&stream)?];
        let length = body.len();
        write!(stream, "HTTP/1.0 201 OK\r\n{headers}\r\nContent-Length: {length}\r\n\r\n").ok()?;
        stream.write_all(body).ok()
    }));
    let mut numbered = results(&cluster, count, &format!("number, ({expression})"));
    numbered.sort_by_key(|it| it[0].as_u64());
    numbered.iter().map(|it| it[1].clone()).collect()
}

fn compressed(mut encoder: impl std::io::Read) -> Vec<u8> {
    let mut bytes = Vec::new();
    encoder.read_to_end(&mut bytes).unwrap();
    bytes
}

fn gzip(bytes: &[u8]) -> Vec<u8> {
    compressed(flate2::read::GzEncoder::new(bytes, Default::default()))
}

fn coded<const N: usize>(bodies: [(&str, Vec<u8>); N]) -> Vec<(String, Vec<u8>)> {
    bodies.map(|(coding, body)| (format!("Content-Encoding: {coding}"), body)).into()
}

/// One block that is stored as it is, and an empty last one.
const BROTLI: &[u8] = b"\x0b\x02\x80bolts\x03";

#[test]
fn a_compressed_body_is_decoded() {
    let (plain, level) = (&b"bolts"[..], flate2::Compression::default());
    let bodies = coded([
        ("gzip", gzip(plain)),
        ("X-GZIP", [gzip(b"bo"), gzip(b"lts")].concat()),
        ("deflate", compressed(flate2::read::ZlibEncoder::new(plain, level))),
        ("deflate", compressed(flate2::read::DeflateEncoder::new(plain, level))),
        ("br", BROTLI.into()),
        ("zstd", zstd::encode_all(plain, 0).unwrap()),
        ("br, identity\r\nContent-Encoding: gzip", gzip(BROTLI)),
        ("UTF-8", plain.into()),
    ]);
    let expected = vec![json!(["bolts", false]); bodies.len()];
    let both = "(it := service.post(str(number))).text, 'content-encoding' in it.headers";
    assert_eq!(read(bodies, both), expected);
}

#[test]
fn a_body_that_cannot_be_decoded_raises_but_keeps_its_status_and_its_bytes() {
    let cut = |bytes: Vec<u8>| bytes[..bytes.len() - 1].to_vec();
    let (plain, level) = (&b"bolts"[..], flate2::Compression::default());
    let bodies = coded([
        ("gzip", plain.into()),
        ("gzip", cut(gzip(plain))),
        ("deflate", cut(compressed(flate2::read::ZlibEncoder::new(plain, level)))),
        ("deflate", compressed(flate2::read::DeflateEncoder::new(plain, level))[..3].into()),
        ("br", cut(BROTLI.into())),
        ("zstd", cut(zstd::encode_all(plain, 0).unwrap())),
        ("deflate", compressed(flate2::read::ZlibEncoder::new(plain, level)).repeat(2)),
        ("deflate", compressed(flate2::read::DeflateEncoder::new(plain, level)).repeat(2)),
        // Its first byte is a whole stream.
        ("br", b"3500".into()),
        ("compress", plain.into()),
        ("é\t?", plain.into()),
        ("gzip,gzip,gzip,gzip,gzip", (0..5).fold(plain.into(), |it: Vec<u8>, _| gzip(&it))),
    ]);
    let expected = Vec::from_iter(bodies.iter().map(|it| json!([201, it.1.len(), "ValueError"])));
    let all = "(it := service.post(str(number))).status, len(it.raw), text(lambda: it)";
    assert_eq!(read(bodies, all), expected);
}

#[test]
fn the_limit_on_size_holds_for_what_a_body_decodes_to() {
    let sized = |length: usize| ("gzip", gzip(&vec![b'x'; length]));
    let bodies = coded([sized(16 << 20), sized((16 << 20) + 1), ("gzip", Vec::new())]);
    let start = "(it := text(service.get, str(number)))[:10], len(it)";
    let expected = [json!(["xxxxxxxxxx", 16 << 20]), json!(["ValueError", 10]), json!(["", 0])];
    assert_eq!(read(bodies, start), expected);
}

#[test]
fn no_charset_and_no_json_stops_an_agent() {
    let cases: [(_, &[u8], _); 12] = [
        ("utf8mb4", "\"é\"".as_bytes(), "é"),
        ("\"no such\"", "\"é\"".as_bytes(), "é"),
        ("'latin1'", b"\"\xe9\"", "é"),
        ("windows-1252", b"\"\x80\"", "€"),
        ("euc-kr", b"\"\xb0\xa1\"", "UnicodeDecodeError"),
        ("iso-2022-jp", b"\"\x1b$B$\"\x1b(B\"", "ValueError"),
        ("unicode-escape", br#""\\ud800""#, r"\ud800"),
        ("utf-8", br#""\uD83D\udce6\ud7a3""#, "📦힣"),
        ("utf-8", br#""\ud83d""#, "ValueError"),
        ("utf-8", br#""\udce6""#, "ValueError"),
        ("utf-8", br#""\ud83d\u0041\udce6""#, "ValueError"),
        ("utf-8", br#""\\\ud83d\ud83d\udce6""#, "ValueError"),
    ];
    let replies =
        cases.map(|it| (format!("Content-Type: application/json; charset={}", it.0), it.1.into()));
    let json = "text(lambda: type('', (), {'text': service.post(str(number)).json()}))";
    assert_eq!(read(replies.into(), json), cases.map(|it| it.2));
}
