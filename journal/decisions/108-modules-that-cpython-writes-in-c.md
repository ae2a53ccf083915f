# `struct`, `zlib`, `hashlib` and other modules that CPython writes in C

These have no Python source to bundle. Each needed a crate that gives CPython's exact bytes, and a way to keep its state in an image.

| module | built on | why |
|---|---|---|
| `zlib` | zlib itself, built in, through `flate2` | `miniz_oxide` and `zlib-rs` are safer, but compress to other bytes, and programs hash and compare those bytes. They were not tried. Ours matched CPython's at nine levels and four windows on 150,000 words. |
| `hashlib` | the RustCrypto crates | They can serialize a running hash, which replaced our own code for SHA-256. That state is now part of an image, so a test pins it. The fuzzer found that a forged count of blocks overflows inside the crates, so the count is checked first. |
| `unicodedata` | `unicode-normalization`, `unicode_names2` | They know a later Unicode, so characters that Unicode 14 lacks are hidden from them. Every code point then had CPython's name, category and four normal forms. |
| code pages | `encoding_rs` | The web gives control characters to the bytes that Windows leaves unused, so those are removed. A test compares every page with CPython's. |
| `struct`, `array` | one small table of codes, shared with `memoryview` | An array is a Python class around a `bytearray`, so it needs no kind of object. |
| `cmath` | Python, over `math` | Every place then computes the same floats. The tables for infinities and NaNs are left out, and are `Unsupported`. |

## What is not solved

zlib's state cannot be saved. A compressor therefore keeps its input until `flush`. A decompressor keeps its input too, and starts from the beginning at each call, which
is quadratic in the number of pieces. A decompressor written in Rust whose state can be serialized would fix that, if that state can be checked when it comes from an image.

BLAKE2 and SHAKE are missing. The crate for BLAKE2 cannot serialize its state.

## Results

These are the methods of CPython's test files that pass under CPython when run alone. They were not held out. They found that `copy.copy` of a compressor shared its input.

| file | pass | `Unsupported` | fail | |
|---|--:|--:|--:|---|
| `test_struct` | 30 | 0 | 0 | |
| `test_array` | 532 | 136 | 25 | The failures expect `BufferError`, collected garbage or `MemoryError`. Arrays of characters and pickling are `Unsupported`. |
| `test_binascii` | 44 | 28 | 0 | Quoted-printable and uuencoding are missing. |
| `test_zlib` | 26 | 20 | 2 | |
| `test_unicodedata` | 10 | 11 | 0 | |

`test_hashlib` and `test_cmath` could not be run in this way, so those two modules have only our own tests.
