"""No command takes a real number that is not finite."""

import re

from harness import kvod


def real_options(*command):
    options, _, subcommands = kvod(*command, "--help").stdout.partition("Subcommands:")
    for option in re.findall(r"(--[\w-]+) FLOAT", options):
        yield *command, option
    for name in re.findall(r"^  ([a-z-]+)", subcommands, re.MULTILINE):
        yield from real_options(*command, name)


def test_every_real_option_refuses_nan_and_infinity():
    options = [*real_options(), ("capture", "extend", "Final")]
    assert {("capture", "--keep"), ("token", "--hours")} < set(options)
    for option in options:
        for word in "nan", "inf":
            assert f"{word} " in kvod(*option, word, expect=2).stderr, option
