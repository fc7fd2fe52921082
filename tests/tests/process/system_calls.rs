//! Every system call meets the table, however it is made, and what the table does not know is refused.

use cutline_tests::*;

fn steps_of(name: &str) -> Workload {
    Workload::new(2, program(&format!("syscalls/{name}"))).args("200")
}

/// A release of Linux before 5.11 has no Syscall User Dispatch.
fn as_on_an_old_kernel(workload: &Workload) -> Plan {
    workload.protected().env("CUTLINE_NO_SYSCALL_DISPATCH", "1")
}

#[test]
fn writes_by_inline_assembly_are_rolled_back_in_every_kind_of_thread() {
    steps_of("threads").survives_node_losses(2);
}

#[test]
fn writes_by_children_that_use_no_c_library_are_rolled_back() {
    steps_of("children").survives_node_losses(2);
}

#[test]
fn writes_through_a_second_c_library_are_rolled_back() {
    steps_of("second_libc").survives_node_losses(2);
}

#[test]
fn a_trapped_call_keeps_the_registers_through_a_restore() {
    steps_of("registers").survives_node_losses(2);
}

#[test]
fn a_thread_may_be_cancelled_in_any_wait() {
    steps_of("cancel").survives_node_losses(2);
}

#[test]
fn a_request_to_cancel_that_is_on_its_way_at_the_cut_arrives_after_the_restore() {
    steps_of("cancel_late").survives_node_losses(2);
}

#[test]
fn a_child_waits_for_signals_and_sends_them_to_its_threads_as_in_a_plain_run() {
    let threads = "import signal, threading, time\n\
                   signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])\n\
                   waiter = threading.Thread(target=lambda: print(signal.sigwait([signal.SIGUSR2])))\n\
                   waiter.start(); signal.pthread_kill(waiter.ident, signal.SIGUSR2); waiter.join()";
    let script =
        "timeout 60 sleep 0.1; echo $?; timeout 0.1 sleep 60; echo $?; python3 threads.py; etcdctl version";
    Workload::new(1, "sh")
        .arg("-c")
        .arg(script)
        .input("threads.py", threads)
        .protected()
        .start()
        .ends_as_a_plain_run();
}

#[test]
fn a_bad_pointer_gives_the_error_that_it_gives_in_a_plain_run() {
    Workload::new(1, program("syscalls/bad_pointers")).protected().start().ends_as_a_plain_run();
}

#[test]
fn a_refusal_comes_at_the_call_and_names_the_rank_the_call_and_the_cure() {
    for (what, call, cure) in [
        ("unknown", "calls system call 400, which cutline does not know", "docs/system-calls.md"),
        ("unknown-through-libc", "calls system call 401", "docs/system-calls.md"),
        ("prctl", "calls prctl with 0x7777", "docs/system-calls.md"),
        ("ioctl", "calls ioctl with 0x4004ee01", "docs/system-calls.md"),
        ("shmget", "calls shmget", "use MPI messages"),
        ("clone", "calls clone with the flags 0x10900", "use pthread_create"),
        ("child", "has a child, refused, that calls chroot", "run cutline inside it"),
    ] {
        let outcome =
            Workload::new(2, program("syscalls/refused")).arg(what).protected().interval("off").run();
        assert_eq!(outcome.exits_with(2).says(&format!("rank 1: {call}")).says(cure).stdout, "");
    }
}

#[test]
fn a_child_whose_calls_could_not_be_seen_is_refused_unless_it_is_excluded() {
    let shell = |script: &str| Workload::new(1, "sh").arg("-c").arg(script).protected();
    let setuid = "/usr/bin/mount --version";
    shell(setuid).run().exits_with(2).says("starts /usr/bin/mount, which is setuid").says("--exclude");
    shell(setuid).options("--exclude /usr/bin/mount").run().exits_with(0);
    let script =
        "cp /sbin/ldconfig static && echo '#! ./static --version' > script && chmod +x script && ./script";
    shell(script).run().exits_with(2).says("work/static, which is statically linked");
}

#[test]
fn a_child_with_file_capabilities_is_refused_unless_it_is_excluded() {
    if !as_root() {
        return;
    }
    let tools = Sandbox::default();
    let touch = tools.path("bin/touch");
    std::fs::copy("/usr/bin/touch", &touch).unwrap();
    // What `setcap cap_net_raw=p` stores: the revision, then two halves of the permitted and inheritable sets.
    let net_raw = [0x0200_0000u32, 1 << 13, 0, 0, 0].map(u32::to_le_bytes).concat();
    rustix::fs::setxattr(&touch, "security.capability", &net_raw, rustix::fs::XattrFlags::empty()).unwrap();
    let touch = touch.display();
    let shell = || Workload::new(1, "sh").arg("-c").arg(&format!("{touch} made")).protected();
    shell()
        .run()
        .exits_with(2)
        .says(&format!("starts {touch}, which has file capabilities"))
        .says("--exclude");
    shell().options(&format!("--exclude {touch}")).run().exits_with(0);
}

#[test]
fn without_syscall_user_dispatch_the_c_librarys_calls_are_all_seen() {
    as_on_an_old_kernel(&Workload::new(2, program("files/children")).args("200")).survives_node_losses(2);
    let shmget =
        Workload::new(1, "python3").arg("-c").arg("import ctypes; ctypes.CDLL(None).shmget(0, 0, 0)");
    as_on_an_old_kernel(&shmget).run().exits_with(2).says("calls shmget");
}

#[test]
fn doctor_says_what_cannot_be_seen_without_syscall_user_dispatch() {
    let sandbox = Sandbox::default();
    let mut doctor = sandbox.cutline();
    doctor.args(["doctor", "--json"]).env("PATH", "").env("CUTLINE_NO_SYSCALL_DISPATCH", "1");
    let findings = sandbox.run(&mut doctor).json();
    let finding = findings.as_array().unwrap().iter().find(|it| it["check"] == "system calls").unwrap();
    assert_eq!(finding["verdict"], "warning");
    assert!(finding.to_string().contains("inline assembly"), "{finding}");
}

/// A trap costs twenty times what such a call does. The program makes each of them thousands of times.
#[test]
fn the_calls_of_inner_loops_are_not_trapped() {
    let workload = Workload::new(1, program("syscalls/hot")).env("OMP_WAIT_POLICY", "passive");
    let mut job = workload
        .protected()
        .interval("off")
        .traced("-f -qq -e trace=none -e signal=SIGSYS -o ../traps")
        .start();
    job.ends_as_a_plain_run();
    let traps = job.sandbox.read("traps").lines().count();
    assert!((1..500).contains(&traps), "{traps} calls were trapped");
}

#[test]
fn a_c_library_whose_function_cannot_be_overwritten_safely_is_refused() {
    let workload = Workload::new(1, "env").args("LD_LIBRARY_PATH=. true");
    let sandbox = workload.sandbox();
    let ask = |script: &str| sandbox.run(sandbox.command("sh").args(["-c", script])).exits_with(0).stdout;
    let path = ask("cc -print-file-name=libc.so.6");
    let address = ask(&format!("nm -D {} | grep -m 1 ' pthread_sigqueue@' | cut -d ' ' -f 1", path.trim()));
    let mut library = std::fs::read(path.trim()).unwrap();
    // The function now returns at once, and what follows is not code.
    library[usize::from_str_radix(address.trim(), 16).unwrap()..][..2].copy_from_slice(&[0xc3, 0x06]);
    sandbox.write("work/libc.so.6", library);
    let outcome = workload.protected().start_in(sandbox).finish();
    outcome.exits_with(2).says("rank 0").says("pthread_sigqueue").says("use a distribution's own glibc");
}

/// Runs a program with a library whose constructor writes to a log, as do those of the program's children.
fn with_logger(command: &str) -> Workload {
    let script = format!("LOGGER_RANK=$OMPI_COMM_WORLD_RANK LD_PRELOAD=$LD_PRELOAD:./logger exec {command}");
    let logger = std::fs::read(program("syscalls/logger")).unwrap();
    Workload::new(2, "sh").arg("-c").arg(&script).input("logger", logger)
}

#[test]
fn what_a_librarys_constructor_writes_is_rolled_back_when_the_job_starts_again() {
    let workload = with_logger("sleep 2");
    let mut job = workload.protected().interval("off").spares(1).start();
    job.wait_until("both ranks have begun", |job| {
        (0..2).all(|rank| job.sandbox.path(format!("work/log.{rank}")).exists())
    });
    job.destroy_node(&job.node_of(1));
    job.ends_as_a_plain_run();
}

#[test]
fn what_a_librarys_constructor_writes_in_a_child_is_rolled_back() {
    let parent = program("syscalls/starts_children");
    let workload = with_logger("$0 200");
    workload.arg(parent.to_str().unwrap()).survives_node_losses(2);
}

#[test]
fn a_library_that_would_start_before_cutline_is_refused() {
    let library = std::fs::read(program("syscalls/starts_first")).unwrap();
    let script = "LD_PRELOAD=$LD_PRELOAD:./first exec /bin/true";
    let workload = Workload::new(1, "sh").arg("-c").arg(script).input("first", library);
    workload.protected().run().exits_with(2).says("loads ./first, which is linked with `-z initfirst`");
}

#[test]
fn what_a_handler_writes_for_a_sigabrt_that_can_wait_is_rolled_back() {
    steps_of("aborts").survives_node_losses(2);
}

#[test]
fn a_handler_that_interrupts_a_file_call_and_changes_a_file_is_refused() {
    let reason = "calls write, which changes a file after a handler for signal 6 has interrupted";
    steps_of("aborts").env("FROM_THREAD", "1").protected().run().exits_with(2).says(reason);
    let workload = Workload::new(1, "sh").arg("-c").arg("IN_CHILD=1 FROM_THREAD=1 ../bin/aborts; :");
    let sandbox = workload.sandbox();
    sandbox.install(&program("syscalls/aborts"));
    workload.protected().start_in(sandbox).finish().exits_with(2).says("has a child, aborts").says(reason);
}

#[test]
fn without_syscall_user_dispatch_code_that_makes_its_own_calls_is_refused_before_it_runs() {
    let library = program("syscalls/raw_library");
    let load = "import ctypes; ctypes.CDLL('../bin/raw_library')";
    let child = "LD_PRELOAD=$LD_PRELOAD:../bin/raw_library /bin/true; :";
    for (workload, message) in [
        (steps_of("threads"), "bin/threads, which makes a system call at offset"),
        (steps_of("second_libc"), "loads libraries with dlmopen"),
        (Workload::new(1, "python3").arg("-c").arg(load), "bin/raw_library, which makes a system call"),
        (Workload::new(1, "sh").arg("-c").arg(child), "has a child, true, that runs"),
        (Workload::new(1, "sh").arg("-c").arg("etcdctl version; :"), "etcdctl, which makes a system call"),
    ] {
        let sandbox = workload.sandbox();
        sandbox.install(&library);
        let mut job = as_on_an_old_kernel(&workload).start_in(sandbox);
        job.finish().exits_with(2).says(message).says("Linux 5.11");
        assert!(!job.sandbox.path("work/unseen").exists());
    }
}

#[test]
fn without_syscall_user_dispatch_generated_code_is_refused_before_it_runs() {
    let workload = |how| Workload::new(1, program("syscalls/generates")).arg(how);
    for how in ["sealed", "writable", "aliased", "patched", "libc", "stack", "thread"] {
        let mut job = as_on_an_old_kernel(&workload(how)).start();
        job.wait().exits_with(2).says("generated code").says("Linux 5.11");
        assert!(!job.sandbox.path("work/unseen").exists());
    }
    let sandbox = workload("writable").sandbox();
    let exclude = format!("--exclude {}", sandbox.path("bin/generates").display());
    as_on_an_old_kernel(&workload("writable"))
        .options(&exclude)
        .interval("off")
        .start_in(sandbox)
        .wait()
        .exits_with(0);
}

#[test]
fn without_syscall_user_dispatch_fortran_may_pass_nested_procedures() {
    let nested = program("syscalls/nested");
    let in_a_child = Workload::new(1, "sh").arg("-c").arg("../bin/nested && :");
    for workload in [Workload::new(1, &nested), in_a_child] {
        let sandbox = workload.sandbox();
        sandbox.install(&nested);
        assert_eq!(as_on_an_old_kernel(&workload).start_in(sandbox).finish().exits_with(0).stdout, "231\n");
    }
}

#[test]
fn without_syscall_user_dispatch_such_code_runs_if_it_is_excluded() {
    let workload = |what| Workload::new(2, program("syscalls/refused")).arg(what);
    let excluded = |what| {
        let sandbox = workload(what).sandbox();
        let exclude = format!("--exclude {}", sandbox.path("bin/refused").display());
        as_on_an_old_kernel(&workload(what)).options(&exclude).start_in(sandbox).finish()
    };
    assert_eq!(excluded("unknown").exits_with(0).stdout, "it came back\n");
    // Its calls through the C library are still seen.
    excluded("shmget").exits_with(2).says("calls shmget");
    let outcome = as_on_an_old_kernel(&workload("unknown")).run();
    assert_eq!(outcome.exits_with(2).says("bin/refused, which makes a system call").stdout, "");
}

/// OpenMP's runtime makes `futex` calls of its own, and the libraries for TLS keep tables among their code.
#[test]
fn without_syscall_user_dispatch_the_usual_libraries_are_accepted() {
    let script = "import ctypes, numpy, ssl\n\
                  for name in 'libgomp.so.1 libgfortran.so.5 libnetcdf_mpi.so libgnutls.so.30 libunwind.so.8'.split(): ctypes.CDLL(name)";
    as_on_an_old_kernel(&Workload::new(1, "python3").arg("-c").arg(script)).run().exits_with(0);
}
