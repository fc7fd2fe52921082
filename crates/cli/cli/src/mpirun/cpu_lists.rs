//! The forms of `--cpu-bind` that name each rank's processors: srun's `map_cpu:` and `mask_cpu:`, and Cray's `list:` and `mask:`.

use cutline_agent::binding::Processors;

/// More than any node has ranks. It bounds what `0*4000000000` makes.
const REPEATS_MAX: usize = 1 << 12;

type ReadOne = fn(&str) -> Option<Processors>;

/// Each form's keyword, what parts the ranks in it, and how to read one rank's entry.
const FORMS: [(&str, char, ReadOne); 4] = [
    ("map_cpu:", ',', read_number),
    ("mask_cpu:", ',', read_mask),
    ("list:", ':', |list| list.parse().ok()),
    ("mask:", ':', read_mask),
];

/// Returns the words before such a form, and the form as a value for `--bind-to-cpus`.
pub(super) fn split_off(text: &str) -> Result<(&str, Option<String>), String> {
    let found = FORMS.iter().find_map(|(keyword, separator, read)| {
        let (words, list) = text.split_once(keyword)?;
        (words.is_empty() || words.ends_with(',')).then_some((words, list.split(*separator), read))
    });
    let Some((words, entries, read)) = found else { return Ok((text, None)) };
    let mut ranks = Vec::new();
    for entry in entries {
        let (one, times) = entry.split_once('*').unwrap_or((entry, "1"));
        let times = times.parse().ok().filter(|it| (1..=REPEATS_MAX).contains(it));
        let (processors, times) = read(one).zip(times).ok_or(format!("`{entry}` names no processors"))?;
        ranks.extend(std::iter::repeat_n(processors.to_string(), times));
    }
    Ok((words, Some(ranks.join(":"))))
}

fn read_number(text: &str) -> Option<Processors> {
    let number = text.strip_prefix("0x").map_or_else(|| text.parse(), |hex| usize::from_str_radix(hex, 16));
    Processors::of([number.ok()?])
}

/// A mask is hexadecimal, and may be longer than any integer.
fn read_mask(text: &str) -> Option<Processors> {
    let digits = text.strip_prefix("0x").unwrap_or(text).chars().rev().map(|it| it.to_digit(16));
    let digits = digits.collect::<Option<Vec<_>>>()?;
    Processors::of((0..digits.len() * 4).filter(|cpu| digits[cpu / 4] >> (cpu % 4) & 1 == 1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_form_names_the_processors_of_each_rank() {
        for (text, words, listed) in [
            ("map_cpu:0,0x10,3*2", "", "0:16:3:3"),
            ("verbose,mask_cpu:7e,0x100000000000000000*2", "verbose,", "1-6:68:68"),
            ("list:0-3,8:4", "", "0-3,8:4"),
            ("mask:0x3:0xC", "", "0-1:2-3"),
        ] {
            assert_eq!(split_off(text), Ok((words, Some(listed.into()))));
        }
        assert_eq!(split_off("verbose,cores"), Ok(("verbose,cores", None)));
        for text in
            ["map_cpu:", "map_cpu:1,x", "map_cpu:99999", "mask_cpu:0", "list:3-1", "map_cpu:0*4000000000"]
        {
            assert!(split_off(text).is_err(), "{text}");
        }
    }
}
