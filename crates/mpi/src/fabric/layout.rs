//! Declares C structures and constants so that a test can hold them against libfabric's own headers.

/// An entry in a table of operations.
#[derive(Clone, Copy)]
#[repr(transparent)]
pub(super) struct Operation(pub(super) *const ());

// SAFETY: it points to code.
unsafe impl Sync for Operation {}

impl Operation {
    pub(super) const UNSUPPORTED: Self = Self(unsupported as _);
    /// For what needs no doing.
    pub(super) const SUCCEED: Self = Self(succeed as _);
}

// In the C calling convention a function may ignore any number of arguments.
extern "C" fn unsupported() -> isize {
    -libc::ENOSYS as isize
}

extern "C" fn succeed() -> isize {
    0
}

/// Tables of operations, `constants` and `structures`, each with its name in C.
macro_rules! declare {
    (
        constants { $($constant:ident: $kind:ty = $value:expr;)* }
        tables { $($table:ident = $c_table:ident { $($operation:ident)* })* }
        structures { $($structure:ident = $c_structure:ident { $($field:ident: $type:ty),* $(,)? })* }
    ) => {
        $(pub(super) const $constant: $kind = $value;)*
        $(
            #[repr(C)]
            pub(super) struct $table { pub size: usize, $(pub $operation: Operation),* }

            impl $table {
                pub(super) const UNSUPPORTED: Self =
                    Self { size: size_of::<Self>(), $($operation: Operation::UNSUPPORTED),* };
            }
        )*
        $(
            #[derive(Clone, Copy, Default)]
            #[repr(C)]
            pub(super) struct $structure { $(pub $field: $type),* }
        )*

        /// Expressions in C, with the values that the declarations give them.
        #[cfg(test)]
        pub(super) fn claims() -> Vec<(String, u64)> {
            let offset = |structure: &str, field: &str, offset: usize| {
                (format!("offsetof(struct {structure}, {})", field.trim_start_matches("r#")), offset as u64)
            };
            vec![
                $((stringify!($constant).into(), $constant as u64),)*
                $($(offset(stringify!($c_table), stringify!($operation), std::mem::offset_of!($table, $operation)),)*)*
                $($(offset(stringify!($c_structure), stringify!($field), std::mem::offset_of!($structure, $field)),)*)*
            ]
        }
    };
}
pub(super) use declare;

#[cfg(test)]
mod tests {
    use std::process::Command;

    #[test]
    fn the_declarations_agree_with_the_headers_of_libfabric() {
        let headers =
            ["fabric", "fi_cm", "fi_tagged", "fi_atomic"].map(|name| format!("#include <rdma/{name}.h>\n"));
        let claims = crate::fabric::abi::claims().into_iter();
        let checks =
            claims.map(|(claim, value)| format!("_Static_assert({claim} == {value}ull, \"{claim}\");\n"));
        let source = tempfile::Builder::new().suffix(".c").tempfile().unwrap();
        std::fs::write(&source, headers.into_iter().chain(checks).collect::<String>()).unwrap();
        let compiler = Command::new("cc").arg("-fsyntax-only").arg(source.path()).output().unwrap();
        assert!(compiler.status.success(), "{}", String::from_utf8_lossy(&compiler.stderr));
    }
}
