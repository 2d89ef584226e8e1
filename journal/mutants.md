# A test and a mutant for every check that safety rests on

Every check that safety rests on has a unit test that gives one component an input which is wrong in that one way. It also has a mutant, a patch that breaks the check
and names the test that then fails. `make mutants` plants them all, and `make test` fails if one no longer applies.
