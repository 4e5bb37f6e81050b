package tess_test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// prose returns a Markdown file without its code blocks.
func prose(t *testing.T, name string) string {
	text, err := os.ReadFile(name)
	if err != nil {
		t.Fatal(err)
	}
	return regexp.MustCompile("(?s)```.*?```").ReplaceAllString(string(text), "")
}

// anchors returns the names by which a page's headings are linked to.
func anchors(t *testing.T, page string) (names []string) {
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)`).FindAllStringSubmatch(prose(t, page), -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return names
}

func pages(t *testing.T, patterns ...string) (names []string) {
	for _, pattern := range patterns {
		matched, err := fs.Glob(os.DirFS("."), pattern)
		if err != nil || len(matched) == 0 {
			t.Fatalf("no page matches %s: %v", pattern, err)
		}
		names = append(names, matched...)
	}
	return names
}

func TestEveryLinkLeadsSomewhere(t *testing.T) {
	link := regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`)
	for _, page := range pages(t, "*.md", "docs/*.md", "docs/*/*.md", "examples/*/*.md", "journal/*.md", "internal/*/*.md") {
		for _, m := range link.FindAllStringSubmatch(prose(t, page), -1) {
			target := page
			if m[1] != "" {
				target = filepath.Join(filepath.Dir(page), m[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if m[2] != "" && !slices.Contains(anchors(t, target), m[2]) {
				t.Errorf("%s: %s has no heading %s", page, target, m[2])
			}
		}
	}
}

func TestTheManualCitesOnlyFilesThatExist(t *testing.T) {
	path := regexp.MustCompile("`((?:api|client|cmd|deploy|examples|internal|peers)/[\\w./-]*)`")
	for _, page := range pages(t, "README.md", "docs/*/*.md") {
		for _, m := range path.FindAllStringSubmatch(prose(t, page), -1) {
			if _, err := os.Stat(m[1]); err != nil {
				t.Errorf("%s: %v", page, err)
			}
		}
	}
}
