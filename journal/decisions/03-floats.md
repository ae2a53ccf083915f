# Which library computes `exp`, `log`, `sin` and `**`

## The problem

Two promises meet here. An agent must get the same float at every place, so the host's C library is out: places may run
different ones. And a program must print what CPython prints, which for these functions is whatever *its* C library gives.
`repr` shows every digit, so one bit is a visible difference. The plan was the `libm` crate (a port of musl's), on the guess
that good libraries rarely disagree. They disagree on up to one call in six.

## The options

The share of 1,000,000 uniform arguments whose result differs from glibc 2.36 on x86-64, the library under CPython 3.11.7 on the
machine used. Times are nanoseconds a call, from one run on a busy machine, and only show that speed does not decide this.

| function | arguments | `libm` 0.2.16 | `pxfm` 0.2.5 | glibc / `libm` / `pxfm`, ns |
|---|---|---|---|---|
| `pow` | 0..100, -5..5 | 9.72% | **0.09%** | 17 / 55 / 26 |
| `exp` | -20..20 | 9.80% | **0.08%** | 9 / 12 / 9 |
| `exp2` | -20..20 | 0.09% | **0.10%** | 8 / 8 / 9 |
| `log` | 0..100 | 3.43% | **0.01%** | 9 / 12 / 9 |
| `log2` | 0..100 | 0.23% | **0.03%** | 8 / 13 / 9 |
| `sin` | -10..10 | 3.03% | **0.15%** | 24 / 27 / 16 |
| `cos` | -10..10 | 3.03% | **0.13%** | 23 / 27 / 16 |
| `tan` | -10..10 | 3.53% | **0.25%** | 25 / 30 / 13 |
| `asin` | -1..1 | 5.99% | **0.16%** | 24 / 16 / 12 |
| `acos` | -1..1 | 7.61% | **0.07%** | 24 / 16 / 13 |
| `atan` | -10..10 | 6.08% | **0.08%** | 11 / 17 / 10 |
| `atan2` | -10..10 | 17.76% | **0.09%** | 29 / 37 / 19 |
| `expm1` | -3..3 | **0.12%** | 10.32% | 21 / 22 / 12 |
| `log1p` | -1..10 | **0.04%** | 6.58% | 18 / 14 / 12 |
| `sinh` | -5..5 | **0.10%** | 26.10% | 22 / 18 / 14 |
| `atanh` | -1..1 | **0.06%** | 18.17% | 29 / 26 / 14 |
| `erf` | -3..3 | **3.55%** | 3.55% | 22 / 28 / 66 |
| `erfc` | -3..3 | **9.61%** | 19.70% | 23 / 28 / 74 |

`pxfm` aims at correct rounding, and glibc's modern functions are nearly correctly rounded, so those agree. The second wrong guess
was that correct rounding would therefore win everywhere. glibc's older functions are not correctly rounded, and there `libm`, which
has the same ancestor, is closer. For five functions neither was close, because glibc builds them on its modern `exp` and `log`.
A third option was to do the same, with the textbook identities over `pxfm`:

| function | `libm` | `pxfm` | composed |
|---|---|---|---|
| `log10` | 7.09% | 7.13% | **0.02%** |
| `cosh` | 8.66% | 21.67% | **0.05%** |
| `tanh` | 7.70% | 10.96% | **0.002%** |
| `asinh` | 3.44% | 17.21% | **0.02%** |
| `acosh` | 3.63% | 12.47% | **0.01%** |

The last column is from the finished natives against CPython itself, on 50,000 arguments each (in -10..10; 0..100 for `log10`,
1..10 for `acosh`). In that run `gamma` differed on 0.17% and `lgamma` on 0.05%. They use CPython's Lanczos approximation.

## The choice

The bold entries. Choosing is one word in the table of `library/number/math/mod.rs`, so the losers were measured in a throwaway
program and never committed. A correctly rounded result is also unique, so it cannot depend on whether a host has fused multiply-add.
That rests on `pxfm`'s own claim: only x86-64 was measured.

## What remains

- About one call in a thousand differs from this CPython in the last digit. CPython differs from itself likewise between platforms.
- `erf` and `erfc` differ on 4% and 10% of calls.
- `cbrt` differs on 47%: ours is correctly rounded and glibc 2.36's is not. The first measurement said 0.000%, which was too good.
  Its C symbol had evidently not resolved to glibc's, and only the run against CPython itself showed the difference.
