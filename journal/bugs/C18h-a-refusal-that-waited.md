# C18h. With a place down, `forget` beside a live launcher waited, and later freed the batch

**How it showed.** A review of [C18g's fix](C18g-a-refusal-after-forget-had-begun.md), which caused it, found it. The batch was freed once its launcher had ended, with a launch that was sent 25 s after `forget` began.

**The cause.** Before it refused, `forget` waited for every home to say whether it had forgotten the batch.

**The fix.** It asks them once, and a home that does not answer counts as not having forgotten it.

**The test** is the case `clients:forget-spares-a-launcher-beside-a-place-that-is-down`.

**What it cost.** The refusal takes one timeout longer while a place is down. By our reading, C18g could return if every home that has forgotten the batch is down.
