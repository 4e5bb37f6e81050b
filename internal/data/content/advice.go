package content

import "example.org/tess/internal/syntax/cmdline"

// ForgetAdvice is the sentence that follows each doubt about a folder in which an origin has had files.
func ForgetAdvice(origin, folder string) string {
	return "If a disk is away, mount it. If the files were moved or deleted for good, an admin says so with: tess admin forget " + origin + " " + cmdline.Quote(folder)
}
