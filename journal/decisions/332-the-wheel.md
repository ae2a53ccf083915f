# A wheel with the binary

Installing took eleven minutes of compiling, and a Rust toolchain that a Python user does not otherwise need.

| option | |
|---|---|
| A package that downloads the binary at its first use | It needs a host for the files, and fails where installs have no network. Not built. |
| An extension module | It needs a wheel for each version of Python, and nodes are processes anyway. Not built. |
| **`maturin`'s `bin` binding** | One wheel for each platform, with the binary as its script. |

The name `waypoint` is taken, so the distribution is `waypoint-runtime`.

Built from a local git URL, the wheel had 21.6 MB, and its binary 54.6 MB where it had been 177. Outside the checkout, installing it and running `examples/first_hop.py` took 5 s, and a small night was right.
CI builds it with the debug profile, since only the packaging differs.
