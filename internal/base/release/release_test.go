package release

import (
	"os"
	"regexp"
	"testing"
)

func TestVersionIsThatOfChangelog(t *testing.T) {
	changelog, err := os.ReadFile("../../../CHANGELOG.md")
	if err != nil {
		t.Fatal(err)
	}
	if heading := regexp.MustCompile(`(?m)^## \S+`).Find(changelog); string(heading) != "## "+number {
		t.Errorf("the changelog starts with heading=%q, expected number=%s", heading, number)
	}
}
