-- Fills `controls` with texts that the server's own parser takes for transaction control, which `execute` refuses.
create function is_control(sql text) returns boolean language plpgsql as $$ begin
    execute sql;
    return false;
exception when others then
    return sqlerrm like '%transaction commands%';
end $$;

create table controls as
with pieces(it) as (select unnest(array['', ' ', ';', '(', '--', '/*', '*/', '/', '*', E'\n', E'\r', 'a', '''', '"', '$$'])),
    gaps(it) as (
        select a.it || b.it || c.it || d.it from pieces a, pieces b, pieces c, pieces d
        union select chr(code) from generate_series(1, 127) as code
        union select '--' || chr(code) from generate_series(1, 127) as code
    ),
    texts(sql) as (
        select spelt || rest from pg_get_keywords(), unnest(array[word, upper(word)]) as spelt,
            unnest(array['', ' a', ' and chain', ' to a', ' transaction', ' transaction ''a''', ' prepared ''a''']) as rest
        union select format(form, it) from gaps, unnest(array['%scommit', 'commit%s', 'prepare%stransaction ''a''']) as form
    )
select sql from texts where is_control(sql)
