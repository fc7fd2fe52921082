#!/usr/bin/env python3
"""Prints why each test of nextest's last run failed, one line each, since CI may keep only the end of a long log."""
import xml.etree.ElementTree as xml

for case in xml.parse("target/nextest/default/junit.xml").iter("testcase"):
    if case.find("failure") is not None or case.find("error") is not None:
        errors = case.findtext("system-err", "")
        cause = errors.partition("panicked at ")[2].partition("stack backtrace:")[0] or errors[-800:]
        print(f"{case.get('name')}: {' | '.join(cause.splitlines())[:800]}")
