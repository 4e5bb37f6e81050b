package api

// Names returns r's site, user or group for each of those words.
func (r *UsageRow) Names(by []string) []string {
	names := make([]string, len(by))
	for i, dimension := range by {
		switch dimension {
		case "site":
			names[i] = r.GetSite()
		case "user":
			names[i] = r.GetUser()
		default:
			names[i] = r.GetGroup()
		}
	}
	return names
}
