package archive

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"path"
	"strings"

	"example.org/tess/internal/data/remote"
)

// checkNotPage fails if an answer is a login or maintenance page in place of the file. Such a page is given for any
// name, so an answer that could be one is compared with the answer for a name that no file has. suspect says that the caller expected another answer.
func (s *server) checkNotPage(ctx context.Context, name string, resp *http.Response, suspect bool) error {
	kind := mediaType(resp)
	renamed := path.Base(resp.Request.URL.Path) != path.Base(s.url(name).Path)
	textual := strings.HasPrefix(kind, "text/") || strings.HasSuffix(kind, "json") || strings.HasSuffix(kind, "xml")
	if resp.StatusCode/100 != 2 || remote.IsXRootD(resp) || !renamed && !textual && !suspect && resp.ContentLength != 0 {
		return nil
	}
	page := fmt.Errorf("%s answers for %q with a page that is not that file, such as one for logging in", s.base.Host, name)
	strayHTML := strings.Contains(kind, "html") && !strings.Contains(strings.ToLower(path.Ext(name)), "htm")
	if renamed && strayHTML {
		return page
	}
	other, err := s.do(ctx, http.MethodHead, s.url(path.Join(path.Dir(name), rand.Text()+path.Ext(name))), nil, nil)
	if err != nil {
		return err
	}
	defer other.Body.Close()
	size := resp.ContentLength
	if _, whole, ranged := strings.Cut(resp.Header.Get("Content-Range"), "/"); ranged {
		_, _ = fmt.Sscan(whole, &size)
	}
	if other.StatusCode/100 == 2 && mediaType(other) == kind && (strayHTML || other.ContentLength == size || size < 0) {
		return page
	}
	return nil
}

func mediaType(resp *http.Response) string {
	kind, _, _ := strings.Cut(resp.Header.Get("Content-Type"), ";")
	return strings.ToLower(strings.TrimSpace(kind))
}
