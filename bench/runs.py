"""Reads the results file of versus-tikv.sh."""


def read_runs(path):
    """Returns the NAME=VALUE fields of each line. Empty lines and comments are skipped."""
    with open(path, encoding="utf-8") as file:
        return [dict(word.split("=", 1) for word in line.split() if "=" in word) for line in file if line.startswith("engine=")]
