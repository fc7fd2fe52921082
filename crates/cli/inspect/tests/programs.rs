//! Real files, built by the system's compilers, are accepted or refused for the right reason.

use cutline_inspect::{Flaw, Launch, Mpi, SanitizerOptions, Unsound, Unsuitable};
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use tempfile::TempDir;

const EMPTY_MAIN: &str = "int main(void) { return 0; }";
const TINY_MPI: &str = "int PMPI_Comm_create_group(void) { return 0; }";
const CALLS_TINY_MPI: &str = "int PMPI_Comm_create_group(void); int main(void) { PMPI_Comm_create_group(); }";

struct JobContext(TempDir);

impl JobContext {
    fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    fn write(&self, name: &str, contents: impl AsRef<[u8]>, mode: u32) -> PathBuf {
        let path = self.0.path().join(name);
        fs::write(&path, contents).unwrap();
        fs::set_permissions(&path, Permissions::from_mode(mode)).unwrap();
        path
    }

    fn build(&self, compiler: &str, name: &str, source: &str, options: &[&str]) -> PathBuf {
        self.write("source.c", source, 0o644);
        let mut command = Command::new(compiler);
        command.current_dir(&self.0).args(["source.c", "-o", name]).args(options);
        assert!(command.status().unwrap().success());
        self.0.path().join(name)
    }

    fn program_on_an_mpi_without_libfabric(&self) -> PathBuf {
        self.build("cc", "libmpich.so", TINY_MPI, &["-shared", "-fPIC"]);
        self.build("cc", "model", CALLS_TINY_MPI, &["-L.", "-lmpich", "-Wl,-rpath,$ORIGIN"])
    }
}

/// Its bundled MPIs lie beside it.
fn inspect(program: &Path) -> Result<Option<Mpi>, Unsuitable> {
    inspect_with(program, SanitizerOptions::default())
}

fn inspect_with(program: &Path, sanitizer_options: SanitizerOptions) -> Result<Option<Mpi>, Unsuitable> {
    let folder = program.parent().unwrap();
    let (search_path, loads_mpi, runtime) = (None, None, None);
    cutline_inspect::inspect(Launch {
        program,
        arguments: &[],
        folder,
        search_path,
        loads_mpi,
        bundles: folder,
        runtime,
        sanitizer_options,
    })
}

fn flaw(program: impl AsRef<Path>) -> Flaw {
    inspect(program.as_ref()).unwrap_err().flaw
}

#[test]
fn an_open_mpi_program_a_script_and_a_command_on_the_path_are_suitable() {
    let shop = JobContext::new();
    let model = shop.build("mpicc", "model", "#include <mpi.h>\nint main(void) { MPI_Init(0, 0); }", &[]);
    inspect(&model).unwrap();
    inspect(&shop.write("wrapper", "#! /bin/sh -e\nexec ./model\n", 0o755)).unwrap();
    inspect(Path::new("sleep")).unwrap();
}

#[test]
fn what_cannot_be_executed_is_refused() {
    let shop = JobContext::new();
    assert!(matches!(flaw("no-such-command"), Flaw::Missing));
    assert!(matches!(flaw(shop.0.path().join("absent")), Flaw::Missing));
    assert!(matches!(flaw(shop.0.path()), Flaw::NotExecutable));
    assert!(matches!(flaw(shop.write("data", "#!/bin/sh\n", 0o644)), Flaw::NotExecutable));
    assert!(matches!(flaw(shop.write("text", "echo hello\n", 0o755)), Flaw::UnknownFormat));
}

#[test]
fn a_script_is_blamed_on_its_interpreter() {
    let shop = JobContext::new();
    let refusal = inspect(&shop.write("script", "#!/no/such/shell\n", 0o755)).unwrap_err();
    assert!(refusal.to_string().starts_with("cannot run /no/such/shell: there is no such program"));
    let endless = shop.write("endless", format!("#!{}/endless\n", shop.0.path().display()), 0o755);
    assert!(matches!(flaw(endless), Flaw::EndlessInterpreters));
}

#[test]
fn a_program_that_would_escape_preloading_is_refused() {
    let shop = JobContext::new();
    assert!(matches!(flaw(shop.build("cc", "static", EMPTY_MAIN, &["-static"])), Flaw::Static));
    assert!(matches!(flaw(shop.build("cc", "pie", EMPTY_MAIN, &["-static-pie"])), Flaw::Static));

    let mut bytes = fs::read(shop.build("cc", "plain", EMPTY_MAIN, &[])).unwrap();
    assert!(matches!(flaw(shop.write("setuid", &bytes, 0o4755)), Flaw::Privileged));
    let (machine_offset, arm64) = (18, 183);
    bytes[machine_offset] = arm64;
    assert!(matches!(flaw(shop.write("arm", &bytes, 0o755)), Flaw::ForeignProcessor));
}

#[test]
fn an_mpi_that_would_bypass_the_channels_is_refused() {
    let shop = JobContext::new();
    assert!(matches!(flaw(shop.program_on_an_mpi_without_libfabric()), Flaw::MpiWithoutFabric { .. }));
    let linked_in = shop.build("cc", "whole", &format!("{TINY_MPI} {EMPTY_MAIN}"), &[]);
    assert!(matches!(flaw(linked_in), Flaw::StaticMpi));
}

#[test]
fn a_sanitizer_is_refused_unless_its_options_let_the_job_end() {
    let shop = JobContext::new();
    for (flags, address, leak, cure) in [
        ("undefined", "", "", None),
        ("thread", "", "", Some("without -fsanitize=thread")),
        ("thread -static-libtsan", "", "", Some("without -fsanitize=thread")),
        ("leak", "detect_leaks=0", "", Some("add detect_leaks=0 to LSAN_OPTIONS")),
        ("leak", "", "detect_leaks=0", None),
        ("address", "detect_leaks=0", "", Some("verify_asan_link_order=0")),
        ("address", "verify_asan_link_order=0:detect_leaks=0", "", None),
        ("address -static-libasan", "", "", Some("add detect_leaks=0 to ASAN_OPTIONS")),
        ("address -static-libasan", "detect_leaks=0,detect_leaks=1", "", Some("add detect_leaks=0")),
        ("address -static-libasan", "detect_leaks=1", "detect_leaks=false", None),
        ("address -static-libasan", "leak_check_at_exit=0", "", None),
    ] {
        let flags = format!("-fsanitize={flags}");
        let program = shop.build("cc", "model", EMPTY_MAIN, &Vec::from_iter(flags.split(' ')));
        match (inspect_with(&program, SanitizerOptions { address, leak }), cure) {
            (Ok(_), None) => {}
            (Err(refusal), Some(cure)) if refusal.to_string().contains(cure) => {}
            (verdict, _) => panic!("{flags} with {address:?} and {leak:?}: {verdict:?}"),
        }
    }
}

#[test]
fn the_mpi_of_a_sanitized_program_is_seen_behind_a_script_that_may_set_its_options() {
    let shop = JobContext::new();
    shop.build(
        "mpicc",
        "model",
        "#include <mpi.h>\nint main(void) { MPI_Init(0, 0); }",
        &["-fsanitize=address"],
    );
    assert!(inspect(&shop.write("wrapper", "#!/bin/sh\nexec ./model\n", 0o755)).unwrap().is_some());
}

#[test]
fn a_missing_library_is_named() {
    let shop = JobContext::new();
    let library = shop.build("cc", "libgone.so", TINY_MPI, &["-shared", "-fPIC"]);
    let program = shop.build("cc", "model", CALLS_TINY_MPI, &["-L.", "-lgone", "-Wl,-rpath,$ORIGIN"]);
    fs::remove_file(library).unwrap();
    assert!(matches!(flaw(program), Flaw::MissingLibrary(name) if name == "libgone.so"));
}

const SITES_MPI: &str = "int PMPI_Comm_create_group(void) { return 0; } int MPI_Send(void) { return 0; } \
                         int MPIX_Vendors(void) { return 0; } int mpi_send_(void) { return 0; } long handle[4];";
const BUNDLED_MPI: &str = "int PMPI_Comm_create_group(void) { return 0; } int MPI_Send(void) { return 0; } \
                           int mpi_send_(void) { return 0; } long handle[8];";

impl JobContext {
    fn with_two_mpis() -> Self {
        let shop = Self::new();
        fs::create_dir_all(shop.0.path().join("mpich/lib")).unwrap();
        shop.write("mpich/name", "Tiny 1.0\n", 0o644);
        for (file, source) in [("libmpi.so.12", SITES_MPI), ("mpich/lib/libmpi.so.12", BUNDLED_MPI)] {
            shop.build("cc", file, source, &["-shared", "-fPIC", "-Wl,-soname,libmpi.so.12"]);
        }
        shop
    }

    fn model(&self, declaration: &str, body: &str, libraries: &[&str]) -> PathBuf {
        let options =
            [&["-Wl,--no-as-needed,--disable-new-dtags,-rpath,$ORIGIN"], libraries, &["libmpi.so.12"]]
                .concat();
        self.build("cc", "model", &format!("{declaration}; int main(void) {{ return {body}; }}"), &options)
    }
}

fn unsound(program: PathBuf) -> Unsound {
    match flaw(program) {
        Flaw::MpiWithoutFabric { unsound, .. } => *unsound,
        other => panic!("{other}"),
    }
}

#[test]
fn an_mpi_without_libfabric_is_swapped_behind_its_profiler_and_behind_a_script() {
    let shop = JobContext::with_two_mpis();
    let flags = ["-shared", "-fPIC", "-Wl,-soname,libprofiler.so"];
    shop.build("cc", "libprofiler.so", "int MPI_Send(void) { return 1; }", &flags);
    let model = shop.model("int MPI_Send(void)", "MPI_Send()", &["libprofiler.so"]);
    for program in [model.clone(), shop.write("script", "#!/bin/sh\nexec ./model \"$@\"\n", 0o755)] {
        let (_, swap) = inspect(&program).unwrap().unwrap().swap.unwrap();
        let top = shop.0.path().display();
        assert_eq!(swap.preload(), *format!("{top}/libprofiler.so:{top}/mpich/lib/libmpi.so.12"));
        assert_eq!((&*swap.name, &*swap.checked), ("Tiny 1.0", std::slice::from_ref(&model)));
    }
}

#[test]
fn a_swap_that_cannot_be_shown_sound_is_refused_with_the_reason() {
    let shop = JobContext::with_two_mpis();
    for (declaration, body, reason) in [
        ("int MPIX_Vendors(void)", "MPIX_Vendors()", "undefined symbol: MPIX_Vendors"),
        ("extern long handle[4]", "handle[0]", "`handle' has different size"),
        ("int mpi_send_(void)", "mpi_send_()", "Fortran that gfortran has not compiled"),
        (
            "void _gfortran_set_args(void) {} void for_rtl_init_(void) {} int mpi_send_(void)",
            "mpi_send_()",
            "Fortran that gfortran has not compiled",
        ),
        (
            r#"__asm__(".ident \"Intel(R) Fortran\""); void _gfortran_set_args(void) {} int mpi_send_(void)"#,
            "mpi_send_()",
            "Fortran that gfortran has not compiled",
        ),
    ] {
        let found = unsound(shop.model(declaration, body, &[])).to_string();
        assert!(found.contains(reason), "{found}");
    }
    assert!(matches!(unsound(shop.program_on_an_mpi_without_libfabric()), Unsound::OtherInterface(_)));
}

/// B986.
#[test]
fn fortran_that_shows_only_gfortran_is_swapped_only_from_an_mpi_for_gfortrans_default_types() {
    let comm = "__mpi_constants_MOD___def_init_mpi_constants_Mpi_comm";
    for (in_mpi, in_bindings, is_swapped) in [
        ("long ompi_mpi_real[4] = {1, 1, 1, 4};", format!("int {comm};"), true),
        ("long ompi_mpi_real[4] = {1, 1, 1, 8};", format!("int {comm};"), false),
        ("", format!("long {comm};"), false),
        ("", "void mpi_constants_mp_commeq_(void) {}".into(), false),
        ("", String::new(), false),
    ] {
        let shop = JobContext::with_two_mpis();
        let flags = ["-shared", "-fPIC", "-Wl,-soname,libmpi.so.12"];
        shop.build("cc", "libmpi.so.12", &format!("{SITES_MPI} {in_mpi}"), &flags);
        if !in_bindings.is_empty() {
            shop.build("cc", "libmpifort.so.12", &in_bindings, &["-shared", "-fPIC"]);
        }
        let model = shop.model("void _gfortran_set_args(void) {} int mpi_send_(void)", "mpi_send_()", &[]);
        match is_swapped {
            true => assert!(inspect(&model).unwrap().unwrap().swap.is_some()),
            false => assert!(unsound(model).to_string().contains("default types"), "{in_mpi} {in_bindings}"),
        }
        let in_c = shop.model("int MPI_Send(void)", "MPI_Send()", &[]);
        assert!(inspect(&in_c).unwrap().unwrap().swap.is_some());
    }
}

#[test]
fn a_program_with_another_c_librarys_loader_is_refused_and_that_loader_is_not_run() {
    let shop = JobContext::new();
    let source =
        "int creat(const char *, int); int main(int count, char **words) { return creat(words[1], 0); }";
    let loader = shop.build("cc", "ld-other.so", source, &["-static"]);
    let program =
        shop.build("cc", "model", EMPTY_MAIN, &[&format!("-Wl,--dynamic-linker={}", loader.display())]);
    assert!(matches!(flaw(&program), Flaw::OtherCLibrary(_)));
    assert_ne!(program.metadata().unwrap().len(), 0);
}
