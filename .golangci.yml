version: "2"
run:
  allow-parallel-runners: true
linters:
  default: standard
  enable: [bodyclose, copyloopvar, errorlint, gochecknoglobals, gochecknoinits, misspell, nilerr, unconvert, usestdlibvars]
  exclusions:
    presets: [std-error-handling]
    rules:
      - {linters: [gochecknoglobals], source: 'lazy\.Regexp\('}
formatters:
  enable: [gofmt]
issues:
  max-issues-per-linter: 0
  max-same-issues: 0
