package statuspage

import (
	"bytes"
	"html/template"
	"io"
	"net/http"
	"regexp"

	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/parser"

	"quorate/docs"
)

// manualParameter names a page of the manual. A path of its own could be a repository's name.
const manualParameter = "manual"

var (
	markdown = goldmark.New(goldmark.WithExtensions(extension.Table), goldmark.WithParserOptions(parser.WithAutoHeadingID()))

	linkToPage = regexp.MustCompile(`\]\(([a-z-]+)\.md([)#])`)
	// linkToSource leads to a file that the gateway does not have, so only its text is shown.
	linkToSource = regexp.MustCompile(`!?\[([^\]]*)\]\((\.\./[^)]*|[a-z-]+\.svg)\)`)
)

// serveManual answers with one page of the manual, whose links lead to the others.
func serveManual(w http.ResponseWriter, name string) error {
	text, err := docs.Pages.ReadFile(name + ".md")
	if err == nil {
		return drawManual(w, name, text)
	}
	http.Error(w, "the manual has no such page", http.StatusNotFound)
	return nil
}

func drawManual(w io.Writer, name string, text []byte) error {
	text = linkToPage.ReplaceAll(linkToSource.ReplaceAll(text, []byte("$1")), []byte("](?"+manualParameter+"=$1$2"))
	var body bytes.Buffer
	if err := markdown.Convert(text, &body); err != nil {
		return err
	}
	// The text is the project's own, and goldmark leaves out any HTML in it.
	return layout.ExecuteTemplate(w, "manual", map[string]any{"Name": name, "Body": template.HTML(body.String())})
}
