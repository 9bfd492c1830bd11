package cli

import (
	"os/exec"
	"testing"
)

func TestShellReadsQuotedWordUnchanged(t *testing.T) {
	for _, text := range []string{"", "r01/", "a b", "$(id) `id` \\ \" *", "it's\\", "\x1b[2J\n\t7", "é\xff"} {
		quoted := quoteShellWord(text)
		if escapeMessage(quoted) != quoted {
			t.Errorf("the word %q has characters that a terminal would not show", quoted)
		}
		output, err := exec.CommandContext(t.Context(), "bash", "-c", "printf '%s|' "+quoted).Output()
		if err != nil || string(output) != text+"|" {
			t.Errorf("bash reads %s as %q with error %v; expected %q", quoted, output, err, text)
		}
	}
}
