package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	cutlinev1 "github.com/muralto/cutline/api/cutline/v1"
	"github.com/muralto/cutline/client"
	"github.com/muralto/cutline/internal/platform/localpath"
)

func newTxnCommand(options *globalOptions) *cobra.Command {
	command := &cobra.Command{
		Use:   "txn CLAUSE...",
		Short: "Check conditions, then change several keys atomically",
		Long: `Check conditions, then change several keys atomically.

The keys must be in one key group, or in prefixes that "rule set --cross-cell" has declared.

Conditions:  if-absent KEY, if-exists KEY, if-revision KEY R, if-value KEY VALUE
Operations:  put KEY VALUE, put-file KEY FILE, delete KEY, delete-prefix PREFIX,
             increment KEY N [min N] [max N], get KEY, list PREFIX

The operations after the word "else" run if a condition does not hold; the exit code is
then 4. Put -- before the clauses if an argument starts with a dash.`,
		Example: "  cutline rule set tenant/ --group-depth 2\n" +
			"  cutline txn if-absent tenant/42/vm/7 increment tenant/42/cpus 4 max 64 put tenant/42/vm/7 cpus=4\n" +
			"  cutline txn -- if-exists tenant/42/vm/7 increment tenant/42/cpus -4 delete tenant/42/vm/7",
		Args: cobra.MinimumNArgs(1),
	}
	var afterRevision optionalInteger
	command.Flags().Var(&afterRevision, "after-revision", "give the writes a revision above `R`")
	homeKey := command.Flags().String("home", "", "across key groups, never lock the group of `KEY`")
	command.RunE = options.runWithClient(func(ctx context.Context, store *client.Client, arguments []string) error {
		parser := txnParser{arguments: arguments, stdin: command.InOrStdin(), valuesByPath: make(map[string][]byte)}
		for len(parser.arguments) > 0 && parser.err == nil {
			parser.parseClause()
		}
		if parser.err != nil {
			return parser.err
		}
		parser.txn.HomeKey = *homeKey
		result, err := store.Txn(ctx, parser.txn, afterRevision.appendOption(nil, client.AfterRevision)...)
		if err != nil {
			return err
		}
		if result.Succeeded {
			return options.printTxnResult(result, parser.thenClauses)
		}
		if err := options.printTxnResult(result, parser.elseClauses); err != nil {
			return err
		}
		return cutlinev1.Errorf(cutlinev1.ErrorCode_ERROR_CODE_CONDITION_FAILED, "a condition does not hold, so the operations after \"else\" ran")
	})
	return command
}

// txnClause names an operation in the output.
type txnClause struct{ name, key string }

// txnParser builds a transaction from command line arguments. It keeps its first error.
type txnParser struct {
	arguments []string
	stdin     io.Reader
	// valuesByPath holds each file that has been read. A second read of a pipe would return no bytes.
	valuesByPath map[string][]byte
	err          error
	// clauseName is that of the current clause.
	clauseName string
	hasElse    bool

	txn                      client.Txn
	thenClauses, elseClauses []txnClause
}

func (p *txnParser) recordError(format string, arguments ...any) {
	if p.err == nil {
		p.err = newUsageError(format, arguments...)
	}
}

func (p *txnParser) readArgument(name string) string {
	if len(p.arguments) == 0 {
		p.recordError("clause %q lacks its %s", p.clauseName, name)
		return ""
	}
	argument := p.arguments[0]
	p.arguments = p.arguments[1:]
	return argument
}

func (p *txnParser) readInteger(name string) int64 {
	var parsed optionalInteger
	text := p.readArgument(name)
	if err := parsed.Set(text); err != nil {
		p.recordError("%s of clause %q is %q; %v", name, p.clauseName, text, err)
	}
	return parsed.value
}

func (p *txnParser) parseClause() {
	p.clauseName = p.readArgument("name")
	if p.clauseName == "else" && !p.hasElse {
		p.hasElse = true
		return
	}
	key := ""
	readKey := func() string {
		key = p.readArgument("KEY")
		return key
	}
	var op client.Op
	switch p.clauseName {
	case "if-absent":
		p.addCondition(client.KeyAbsent(readKey()))
		return
	case "if-exists":
		p.addCondition(client.KeyExists(readKey()))
		return
	case "if-revision":
		p.addCondition(client.CompareRevision(readKey(), client.Equal, p.readInteger("revision")))
		return
	case "if-value":
		p.addCondition(client.CompareValue(readKey(), client.Equal, []byte(p.readArgument("VALUE"))))
		return
	case "put":
		op = client.OpPut(readKey(), []byte(p.readArgument("VALUE")))
	case "put-file":
		op = client.OpPut(readKey(), p.readFile())
	case "delete":
		op = client.OpDelete(readKey())
	case "delete-prefix":
		op = client.OpDeleteRange(client.Prefix(readKey()))
	case "increment":
		op = client.OpIncrement(readKey(), p.readInteger("delta"), p.readBounds()...)
	case "get":
		op = client.OpGet(readKey())
	case "list":
		op = client.OpList(client.Prefix(readKey()), 0)
	default:
		p.recordError("clause %q is unknown or repeated; see cutline txn --help", p.clauseName)
	}
	if clause := (txnClause{p.clauseName, key}); p.hasElse {
		p.txn.Else, p.elseClauses = append(p.txn.Else, op), append(p.elseClauses, clause)
	} else {
		p.txn.Then, p.thenClauses = append(p.txn.Then, op), append(p.thenClauses, clause)
	}
}

func (p *txnParser) addCondition(condition client.Condition) {
	if p.hasElse || len(p.txn.Then) > 0 {
		p.recordError("condition %q must precede all operations", p.clauseName)
	}
	p.txn.If = append(p.txn.If, condition)
}

func (p *txnParser) readFile() []byte {
	path := p.readArgument("FILE")
	if path == "/dev/stdin" || path == "/dev/fd/0" || path == "/proc/self/fd/0" {
		path = "-"
	}
	if err := localpath.RejectURL(path); err != nil {
		p.recordError("FILE of clause %q: %v", p.clauseName, err)
	}
	if _, isRead := p.valuesByPath[path]; !isRead && p.err == nil {
		p.valuesByPath[path], p.err = readValueFile(path, p.stdin)
	}
	return p.valuesByPath[path]
}

func (p *txnParser) readBounds() (bounds []client.WriteOption) {
	newBounds := map[string]func(int64) client.WriteOption{"min": client.WithMin, "max": client.WithMax}
	for len(p.arguments) > 0 && newBounds[p.arguments[0]] != nil {
		name := p.readArgument("bound")
		bounds = append(bounds, newBounds[name](p.readInteger(name)))
	}
	return bounds
}

func (o *globalOptions) printTxnResult(result client.TxnResult, clauses []txnClause) error {
	var text strings.Builder
	described := make([]object, len(clauses))
	for index, clause := range clauses {
		current := result.Results[index]
		described[index] = object{{"operation", clause.name}, {"key", clause.key}}
		switch clause.name {
		case "increment":
			described[index] = append(described[index], field{"value", current.Counter})
			fmt.Fprintf(&text, "%s\t%d\n", formatText(clause.key), current.Counter)
		case "delete", "delete-prefix":
			described[index] = append(described[index], field{"deleted_count", current.Count})
		case "get", "list":
			rows := convertAll(current.Rows, func(row client.Row) json.RawMessage { return appendJSONRow(nil, row) })
			described[index] = append(described[index], field{"rows", rows})
			for _, row := range current.Rows {
				text.Write(appendTextRow(nil, row))
			}
		}
	}
	summary := object{{"succeeded", result.Succeeded}, {"revision", result.Revision}, {"results", described}}
	return o.printResult(summary, text.String()+"revision "+strconv.FormatInt(result.Revision, 10))
}
