version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable:
    - bodyclose
    - copyloopvar
    - durationcheck
    - errorlint
    - misspell
    - nolintlint
    - unconvert
    - wastedassign
  settings:
    misspell:
      # TiKV's protocol spells these identifiers this way.
      ignore-rules: [commited]
  exclusions:
    # Unchecked errors of Close, Flush, Remove and the print functions.
    presets: [std-error-handling]
formatters:
  enable:
    - gofmt
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
