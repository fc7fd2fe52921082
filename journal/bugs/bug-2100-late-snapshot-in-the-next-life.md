# B2100, B2103 and two more: work that met a commit or a restore half way

**Found by** independent testing under random kills. Each cost a restore or a snapshot, and none a result.

| Bug | Cause | Fix |
|---|---|---|
| B2100: "the undo journal has been removed" after a rank died at the seal | The thread that saves a snapshot outlived the stop, and took whichever incarnation was current. Its lease then checked a gate that did not exist yet. | It is given the snapshot's own incarnation, and ends if that is past. |
| B2103: "snapshot N has committed" aborted a snapshot | The view of the oldest files is as of the journal's floor, which rises whenever the archive catches up. | The view is taken again. |
| "`.own` is not as this job wrote it" | A long record is a link and a file. A commit removed them in any order while a rank read them. | The links go first, and a reader that misses the file looks for the link again. A link without its file is still damage. |
| An "Input/output error" that no disk had given | The mark of a node that was killed in a sync was reported so. | A failed sync notes its error. Without that note, the message says that a node has died. The snapshot is given up either way, since the sync's outcome is unknown. |

**Tests.** The first two are in `crates/node/files/tests/servers`, and the others beside `records.rs` and `synced.rs`.
