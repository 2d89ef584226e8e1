-- Keelhold's test ledger: 2 million accounts of 40 institutions, and a verdict for each id.

create table accounts (id integer, balance bigint not null) with (fillfactor = 80);
insert into accounts select id, 1000000 from generate_series(0, 1999999) id;
alter table accounts add primary key (id);

create table journal (gateway integer, id bigint, debit integer, credit integer, amount bigint, is_paid boolean,
                      primary key (gateway, id));

-- The credit comes last, so that a busy account is locked for as short a time as can be.
create function transfer(gateway integer, id bigint, debit integer, credit integer, amount bigint)
returns boolean language plpgsql as $$
declare
  is_paid boolean;
begin
  update accounts set balance = balance - amount where accounts.id = debit and balance >= amount;
  is_paid := found;
  insert into journal values (gateway, id, debit, credit, amount, is_paid);
  if is_paid then
    update accounts set balance = balance + amount where accounts.id = credit;
  end if;
  return is_paid;
end $$;

vacuum analyze;
checkpoint;
