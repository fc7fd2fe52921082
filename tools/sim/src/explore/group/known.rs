//! Lets states share, and be told apart by, values of the protocol that can be printed but not hashed.

use crate::explore::fingerprint;
use std::cell::OnceCell;
use std::fmt::Debug;
use std::hash::{Hash, Hasher};
use std::ops::Deref;
use std::rc::Rc;

/// Two are the same if they print the same. Printing is slow, so it is done once, and only if asked for.
pub(super) struct Known<T>(Rc<(T, OnceCell<u64>)>);

impl<T: Clone> Known<T> {
    pub(super) fn new(value: T) -> Self {
        Self(Rc::new((value, OnceCell::new())))
    }

    pub(super) fn change(&mut self) -> &mut T {
        let (value, print) = Rc::make_mut(&mut self.0);
        print.take();
        value
    }
}

impl<T> Clone for Known<T> {
    fn clone(&self) -> Self {
        Self(self.0.clone())
    }
}

impl<T> Deref for Known<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0.0
    }
}

impl<T: Debug> Hash for Known<T> {
    fn hash<H: Hasher>(&self, state: &mut H) {
        let (value, print) = &*self.0;
        state.write_u64(*print.get_or_init(|| fingerprint(&format!("{value:?}"))));
    }
}
