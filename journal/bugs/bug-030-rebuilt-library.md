# B30: A resume ignored a rebuilt shared library

**How it showed.** A job was suspended, its `libphysics.so` was mended and rebuilt, and the same command finished with the old code and
exit code 0. So did an edited Python module that had a cache.

**The cause.** The loader opens libraries before any call is intercepted. Python only looks at the time of a module whose cache it reads.
Installed packages were left out altogether.

**The fix.** When a rank or its child starts, it reports each loaded library outside the system's directories as an input. Opening a
`.pyc` reports its source. Packages outside `/usr/lib` count like any other file.

**The tests,** in `changed_inputs`: `a_rebuilt_shared_library_is_named` and `an_edited_python_module_is_named_although_only_its_cache_was_read`.

**The cost.** After a site has updated a library under `/opt`, a resume needs `--resume`.

**Found by:** not recorded. The documents admitted it at 493d1ef, and a review of them reproduced it.
