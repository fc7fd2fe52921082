# B2565: On a busy disk, short-lived children make each snapshot slower (open)

**How it showed.** With I/O pressure at 90%, the snapshots of the test `process_habits::a_child_goes_its_way…` took 2, 9, 15, 22, 27 and 29 s. Its 100 commits could not have come in 180 s, and we ended it after six. Another run of the whole test took 69 s.

**The likely cause.** Both agents' `assemble` threads stood in `syncfs` (`save_files`). Each epoch had 3,400 to 6,100 entries in `epoch.N.1`, and `noted.N.1` had thousands of directories, apparently one for each short-lived child that writes to an inherited file (`undo/src/notes.rs`).
A longer snapshot gives more children, and so a longer sync. It was not compared with 6651ccef, and no fix has been tried.
