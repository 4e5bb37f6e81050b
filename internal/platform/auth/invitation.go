package auth

import (
	"encoding/base64"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"example.org/tess/api"
	"example.org/tess/internal/syntax/textfile"
)

const invitationPrefix = "tessjoin1."

// FormatInvitation gives the one word that `--join` takes.
func FormatInvitation(inv *api.Invitation) (string, error) {
	raw, err := proto.Marshal(inv)
	return invitationPrefix + base64.RawURLEncoding.EncodeToString(raw), err
}

// ReadInvitation reads the value of `--join`: an invitation, or @ and the name of a file that holds one.
func ReadInvitation(text string) (*api.Invitation, error) {
	if path, ok := strings.CutPrefix(text, "@"); ok {
		content, err := textfile.Read(path)
		if err != nil {
			return nil, fmt.Errorf("read the join token: %w", err)
		}
		text = string(content)
	}
	// Mail programs and terminals fold long words.
	text, ok := strings.CutPrefix(strings.Join(strings.Fields(text), ""), invitationPrefix)
	raw, err := base64.RawURLEncoding.DecodeString(text)
	inv := new(api.Invitation)
	if !ok || err != nil || proto.Unmarshal(raw, inv) != nil || inv.Token == "" {
		return nil, errors.New("that is not a whole join token; `tess admin token issue` prints one, as a long word that starts with tessjoin")
	}
	return inv, nil
}
