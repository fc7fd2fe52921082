# B2051, B2202: On NFS, a loss stopped a sound job at its `.nfs` files, or at a cached name

**Found by** `make test-nfs` at ca7f08d0. B2051 was a regression from 2f7b601d, and hid B2202.

**B2051.** A write to a deleted open file listed its `.nfs` name as an output. The client removes that name when the rank is killed, and the restore blamed a script. Such names are now no outputs.

A review of that fix found that every name which began with `.nfs` passed for one. A user's `.nfs-settings` would have dropped out of the outputs, and a rollback would have removed it from a directory that it clears. Only hexadecimal digits may follow now.

**B2202.** The look for taken files resolved a name before it refreshed the directory, and so held a cached name against fresh records. It now refreshes first. That alone does nothing for FUSE, which caches each name, so the name is dropped too.

**Tests.** `a_clients_name_for_a_deleted_open_file_is_no_output_and_a_users_similar_name_is` and, on FUSE, `each_look_asks_the_file_server`. Those of `late_requests.rs` show both on NFS.
