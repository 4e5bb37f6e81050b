package auth

const passText = "tess: may read the sealed tail of the log"

// Pass returns what lets its bearer read the log's tail from the stores. It outlasts every key, as a backup must.
func (ca CA) Pass() (string, error) { return ca.signText(passText) }

// CheckPass needs only the authority's certificate.
func (ca CA) CheckPass(pass string) error { return ca.checkText(passText, pass) }
