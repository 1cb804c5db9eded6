//! The mutations. Each keeps its expression's type, so that all can be compiled together:
//!
//! - a condition is always true or always false, or loses one operand of `&&` or `||`;
//! - `<` and `<=` change places, as do `>` and `>=`, and `min` and `max`;
//! - `+ 1` and `- 1` do nothing;
//! - a statement that calls or assigns is skipped.

use std::ops::Range;

use proc_macro2::Span;
use syn::spanned::Spanned;
use syn::visit::{self, Visit};
use syn::{BinOp, Expr, ExprBinary, ExprMethodCall, ReturnType, Stmt};

/// The methods whose closure is a condition.
const PREDICATES: [&str; 9] =
    ["all", "any", "filter", "find", "is_none_or", "is_some_and", "pop_front_if", "retain", "take_while"];

pub struct Planted {
    pub line: usize,
    /// The function, the change and the code. It has no line number, so that it outlives edits nearby.
    pub name: String,
}

/// The mutated source, and its mutants. They are numbered from `first`.
pub fn plant(source: &str, first: usize) -> syn::Result<(String, Vec<Planted>)> {
    let mut planter = Planter { source, first, ..Planter::default() };
    planter.visit_file(&syn::parse_file(source)?);
    // The sort is stable, so edits at one place stay nested as they were visited.
    planter.edits.sort_by_key(|(range, _)| range.start);
    let (mut mutated, mut copied) = (String::new(), 0);
    for (range, text) in &planter.edits {
        mutated += &source[copied..range.start];
        mutated += text;
        copied = range.end;
    }
    Ok((mutated + &source[copied..], planter.mutants))
}

#[derive(Default)]
struct Planter<'a> {
    source: &'a str,
    first: usize,
    function: String,
    mutants: Vec<Planted>,
    edits: Vec<(Range<usize>, String)>,
}

impl Planter<'_> {
    fn add(&mut self, span: Span, change: &str) -> usize {
        let words: Vec<_> = self.source[span.byte_range()].split_whitespace().collect();
        let code = format!("{:.70}", words.join(" "));
        let plain = format!("{}, {change}: {}", self.function, code.trim_end());
        let mut name = plain.clone();
        for nth in 2.. {
            if self.mutants.iter().all(|mutant| mutant.name != name) {
                break;
            }
            name = format!("{plain} #{nth}");
        }
        self.mutants.push(Planted { line: span.start().line, name });
        self.first + self.mutants.len() - 1
    }

    fn wrap(&mut self, span: Span, before: String, inside: impl FnOnce(&mut Self), after: &str) {
        let Range { start, end } = span.byte_range();
        self.edits.push((start..start, before));
        inside(self);
        self.edits.push((end..end, after.to_owned()));
    }

    /// One mutant for each value that `condition` may be `forced` to.
    fn force(&mut self, condition: &Expr, forced: &[bool]) {
        match forced.split_first().filter(|_| !binds(condition)) {
            None => self.visit_expr(condition),
            Some((value, rest)) if self.is(condition.span(), &value.to_string()) => {
                self.force(condition, rest)
            }
            Some((value, rest)) => {
                let id = self.add(condition.span(), &value.to_string());
                let call = format!("crate::switch::force({id}, {value}, ");
                self.wrap(condition.span(), call, |planter| planter.force(condition, rest), ")");
            }
        }
    }

    fn condition(&mut self, condition: &Expr) {
        match condition {
            Expr::Binary(ExprBinary { op: BinOp::And(_), .. }) => self.force(condition, &[false]),
            Expr::Binary(ExprBinary { op: BinOp::Or(_), .. }) => self.force(condition, &[true]),
            _ => self.force(condition, &[true, false]),
        }
    }

    fn operands(&mut self, binary: &ExprBinary, neutral: bool) {
        for operand in [&*binary.left, &*binary.right] {
            match operand {
                Expr::Binary(ExprBinary { op: BinOp::And(_), .. }) if neutral => self.visit_expr(operand),
                Expr::Binary(ExprBinary { op: BinOp::Or(_), .. }) => self.visit_expr(operand),
                _ => self.force(operand, &[neutral]),
            }
        }
    }

    fn boundary(&mut self, binary: &ExprBinary, function: &str, or_equal: bool) {
        let id = self.add(binary.span(), "boundary");
        let arguments = |planter: &mut Self| {
            planter.visit_expr(&binary.left);
            planter.edits.push((binary.op.span().byte_range(), "), &(".to_owned()));
            planter.visit_expr(&binary.right);
        };
        self.wrap(binary.span(), format!("crate::switch::{function}({id}, {or_equal}, &("), arguments, "))");
    }

    fn extreme(&mut self, call: &ExprMethodCall) {
        let id = self.add(call.span(), "min/max");
        let arguments = |planter: &mut Self| {
            planter.visit_expr(&call.receiver);
            let name = call.dot_token.span.byte_range().start..call.method.span().byte_range().end;
            planter.edits.push((name, ", ".to_owned()));
            planter.visit_expr(&call.args[0]);
        };
        let max = call.method == "max";
        self.wrap(call.span(), format!("crate::switch::extreme({id}, {max}, "), arguments, ")");
    }

    fn body(&mut self, signature: &syn::Signature, block: &syn::Block) {
        if signature.constness.is_some() {
            return;
        }
        self.function = signature.ident.to_string();
        let is_test = matches!(&signature.output, ReturnType::Type(_, kind) if self.is(kind.span(), "bool"));
        match block.stmts.split_last() {
            Some((Stmt::Expr(result, None), rest)) if is_test => {
                rest.iter().for_each(|statement| self.visit_stmt(statement));
                self.condition(result);
            }
            _ => self.visit_block(block),
        }
    }

    fn is(&self, span: Span, text: &str) -> bool {
        &self.source[span.byte_range()] == text
    }
}

/// Whether a condition has a `let`, which can't be passed to a function.
fn binds(condition: &Expr) -> bool {
    match condition {
        Expr::Binary(binary) => binds(&binary.left) || binds(&binary.right),
        other => matches!(other, Expr::Let(_)),
    }
}

impl Visit<'_> for Planter<'_> {
    // Constants can't ask the switch, and the only inline modules are tests.
    fn visit_item_const(&mut self, _: &syn::ItemConst) {}
    fn visit_item_mod(&mut self, _: &syn::ItemMod) {}

    fn visit_item_fn(&mut self, function: &syn::ItemFn) {
        self.body(&function.sig, &function.block);
    }

    fn visit_impl_item_fn(&mut self, function: &syn::ImplItemFn) {
        self.body(&function.sig, &function.block);
    }

    fn visit_stmt(&mut self, statement: &Stmt) {
        let Stmt::Expr(
            Expr::Assign(_) | Expr::Binary(_) | Expr::Call(_) | Expr::MethodCall(_) | Expr::Try(_),
            Some(_),
        ) = statement
        else {
            return visit::visit_stmt(self, statement);
        };
        let guard = format!("if !crate::switch::on({}) {{ ", self.add(statement.span(), "skip"));
        self.wrap(statement.span(), guard, |planter| visit::visit_stmt(planter, statement), " }");
    }

    fn visit_expr_if(&mut self, branch: &syn::ExprIf) {
        self.condition(&branch.cond);
        self.visit_block(&branch.then_branch);
        branch.else_branch.iter().for_each(|(_, otherwise)| self.visit_expr(otherwise));
    }

    fn visit_arm(&mut self, arm: &syn::Arm) {
        arm.guard.iter().for_each(|(_, guard)| self.condition(guard));
        self.visit_expr(&arm.body);
    }

    fn visit_expr_binary(&mut self, binary: &ExprBinary) {
        match binary.op {
            BinOp::And(_) => self.operands(binary, true),
            BinOp::Or(_) => self.operands(binary, false),
            BinOp::Lt(_) => self.boundary(binary, "less", false),
            BinOp::Le(_) => self.boundary(binary, "less", true),
            BinOp::Gt(_) => self.boundary(binary, "greater", false),
            BinOp::Ge(_) => self.boundary(binary, "greater", true),
            BinOp::Add(_) | BinOp::Sub(_) if self.is(binary.right.span(), "1") => {
                self.visit_expr(&binary.left);
                let one = format!(
                    "(if crate::switch::on({}) {{ 0 }} else {{ 1 }})",
                    self.add(binary.span(), "no 1")
                );
                self.edits.push((binary.right.span().byte_range(), one));
            }
            _ => visit::visit_expr_binary(self, binary),
        }
    }

    fn visit_expr_method_call(&mut self, call: &ExprMethodCall) {
        match call.args.first() {
            Some(_) if call.method == "min" || call.method == "max" => self.extreme(call),
            Some(Expr::Closure(closure)) if PREDICATES.iter().any(|name| call.method == name) => {
                self.visit_expr(&call.receiver);
                self.condition(&closure.body);
            }
            _ => visit::visit_expr_method_call(self, call),
        }
    }
}
