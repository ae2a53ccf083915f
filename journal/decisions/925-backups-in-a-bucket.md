# 925. Backups in a bucket

A backup could go only to a local folder, so every operator wrote a script that needed twice the disk. Now a folder and a bucket are two `Store`s under one reader and one writer.

| choice | options | why |
|---|---|---|
| The library's HTTP client | `reqwest`, which is its default, or 70 lines over the `hyper` that we have | Ours follows no redirect and reads no proxy variable, and adds no second TLS library. |
| Build time | `object_store` added 41 packages to the lock file. With `idna_adapter` 1.0 it adds 22. | The others were ICU, for host names that are not ASCII. Its feature `aws-core` does not compile alone in 0.14.3, so we use `aws-base`. |
| The folder | The library's `LocalFileSystem`, or our own store | Ours reads past the page cache (bug TN9), makes files private, and shares them by hard links. |
| Retries | The library's, or our own loop | The library's cannot say that the command waits, and does not repeat every POST. Ours gives up after 60 s, or after 10 s if the store has never answered. |
| Timeouts | One for each request, or one for silence | Eight parts of 8 MiB take a minute on a line of 10 Mbit/s, so only silence counts. |
| Two backups to one prefix | List only, or also claim it | A list alone lets both go on. The claim is an object that is written only if there is none, and is deleted after the manifest. |
| A restored cluster's directory | A copy, or the URL with the manifest's hash | The hash keeps a later backup at that URL from being loaded into a map that was made for the first. |

A request that timed out can still land. So a small object is first written with `If-None-Match`, an abandoned multipart upload is aborted before its file begins again,
and a backup that begins again deletes nothing, because a late delete would remove the new object. The answer to the end of an upload can be lost, and the repeat then finds no upload. A random mark in the object's metadata says whether the first try succeeded.

Moving the code found an old bug: the map was listed as one piece whatever its size, so a backup with a map of over 1 MiB could not be read.

## Measured

600 MB in three places on three nodes, with SeaweedFS 4.18 on loopback. It was a debug build, at idle priority, on a machine with a load of 55 on 32 cores, so only the comparison and the memory mean much.

| | folder | bucket | the command's peak memory, with a bucket |
|---|---|---|---|
| `backup` | 5.8 s, 3.5 s | 8.2 s, 6.7 s | 155 MB |
| `backup --verify` | 1.2 s, 1.0 s | 4.2 s, 4.4 s | 128 MB |
| starting the nodes, and loading | 8.1 s | 11.8 s | 177 MB |

The goal of 200 MB/s each way has not been shown.
