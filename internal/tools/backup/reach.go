package backup

// A source is reached with the operator's own credentials, proxies and keys. The rest of their Git configuration would change
// what is imported: transfer.hideRefs or GIT_NAMESPACE drops references, and init.defaultBranch or protocol.version moves HEAD.
// So Git never reads their files. It gets a file with only the settings that are allowed here, and only the allowed variables.

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
)

var (
	// reachingKey matches the settings that say how to connect and as whom.
	reachingKey = regexp.MustCompile(`^((credential|http|ssh|user)\..*|core\.(askpass|gitproxy|sshcommand)|protocol\.(.*\.)?allow|safe\.directory)$`)
	// askingHeader matches a header that asks a server for another answer, such as a stale one.
	askingHeader = regexp.MustCompile(`(?i)^(Quorate-|Git-Protocol:)`)
	// reachingVariable matches the same among Git's variables, the traces of a connection,
	// and those such as GIT_TOKEN, which a credential helper may read.
	reachingVariable = regexp.MustCompile(
		`^GIT_((SSH|SSL|PROXY|HTTP|TCP|CURL|TRACE_CURL).*|TRACE|ALLOW_PROTOCOL|EXEC_PATH|TERMINAL_PROMPT|.*(USER|LOGIN|PASS|TOKEN|SECRET|CRED|AUTH).*|.*(KEY|PAT))$`)
	rewritingKey = regexp.MustCompile(`^url\..*\.insteadof$`)
)

// noRepository, as Git's folder, keeps it from the configuration of a repository that the command is run in.
// Its parent must exist, or a condition such as includeIf "gitdir:~/work/" is fatal.
const noRepository = "--git-dir=/proc/none"

// setting is one of Git's. A value of nil stands for a key alone, which means true.
type setting struct {
	key   string
	value *string
}

// operatorsSettings returns those of the operator's settings that reach url, and apart from them those that rewrite it.
// Sections that Git does not know are kept too, as only a helper can read them.
func operatorsSettings(ctx context.Context, url string) (reaching, rewriting []setting, _ error) {
	env := environmentWithout(func(name string) bool { return name == "GIT_CONFIG" }) // Only git-config heeds it.
	known, err := runGit(ctx, env, nil, noRepository, "help", "--config")
	if err != nil {
		return nil, nil, err
	}
	// The remote lets a condition such as hasconfig:remote.*.url include its file, as in a clone.
	listing, err := runGit(ctx, env, nil, noRepository, "-c", "remote.origin.url="+url, "config", "--list", "--null")
	if err != nil {
		return nil, nil, err
	}
	gitsKeys := "\n" + strings.ToLower(string(known))
	for entry := range strings.SplitSeq(strings.TrimSuffix(string(listing), "\x00"), "\x00") {
		key, value, hasValue := strings.Cut(entry, "\n")
		section, _, _ := strings.Cut(key, ".")
		s := setting{key: key}
		if hasValue {
			s.value = &value
		}
		switch {
		case rewritingKey.MatchString(key) && strings.HasPrefix(url, value):
			rewriting = append(rewriting, s)
		case strings.HasSuffix(key, ".extraheader") && askingHeader.MatchString(value):
		case reachingKey.MatchString(key), !strings.Contains(gitsKeys, "\n"+section+"."):
			reaching = append(reaching, s)
		}
	}
	return reaching, rewriting, nil
}

// reachingEnvironment returns the environment in which Git has only the settings in a file.
// Settings on Git's command line would not do, as safe.directory must reach the upload-pack of a file:// source.
func reachingEnvironment(settingsFile string) []string {
	env := environmentWithout(func(name string) bool { return strings.HasPrefix(name, "GIT_") && !reachingVariable.MatchString(name) })
	return append(env, "GIT_CONFIG_NOSYSTEM=1", "GIT_CONFIG_GLOBAL="+settingsFile)
}

// environmentWithout also leaves out the cluster's token.
func environmentWithout(dropped func(name string) bool) []string {
	return slices.DeleteFunc(os.Environ(), func(v string) bool {
		name, _, _ := strings.Cut(v, "=")
		return strings.HasPrefix(name, "QUORATE_") || dropped(name)
	})
}

var quoteSetting = strings.NewReplacer(`\`, `\\`, `"`, `\"`, "\n", `\n`).Replace

// writeSettings writes a file in the syntax of git-config(1).
func writeSettings(file string, settings []setting) error {
	var text []byte
	for _, s := range settings {
		section, name, _ := strings.Cut(s.key, ".")
		if dot := strings.LastIndexByte(name, '.'); dot >= 0 {
			section, name = fmt.Sprintf(`%s "%s"`, section, quoteSetting(name[:dot])), name[dot+1:]
		}
		text = fmt.Appendf(text, "[%s]\n%s", section, name)
		if s.value != nil {
			text = fmt.Appendf(text, ` = "%s"`, quoteSetting(*s.value))
		}
		text = append(text, '\n')
	}
	return os.WriteFile(file, text, 0o600)
}
