package main

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func TestEveryTestThatHoldsAPromiseExists(t *testing.T) {
	tests, declaration := map[string]bool{}, regexp.MustCompile(`(?m)^func (Test\w+)`)
	err := filepath.WalkDir("../../internal", func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, "_test.go") {
			return err
		}
		source, err := os.ReadFile(path)
		for _, m := range declaration.FindAllSubmatch(source, -1) {
			tests[filepath.Base(filepath.Dir(path))+"."+string(m[1])] = true
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	page, _ := os.ReadFile("../../internal/e2e/README.md")
	named := regexp.MustCompile(`\w+\.Test\w+`).FindAllString(string(page), -1)
	if len(named) == 0 {
		t.Error("internal/e2e/README.md names no test")
	}
	for _, name := range named {
		if !tests[name] {
			t.Errorf("internal/e2e/README.md names %s, which does not exist", name)
		}
	}
}
